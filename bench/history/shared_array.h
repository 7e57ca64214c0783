#pragma once

#include <cerrno>
#include <cstddef>
#include <cstring>
#include <span>

#include <sys/mman.h>

#include "base/check.h"

namespace godwit::bench {

// Zero-filled memory that forked children share. Only the pages in use are allocated.
template <typename Element>
class SharedArray {
 public:
  explicit SharedArray(std::size_t size) {
    void* address = mmap(nullptr, size * sizeof(Element), PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    GODWIT_CHECK(address != MAP_FAILED, "mmap of {} elements: {}", size, std::strerror(errno));
    elements_ = {static_cast<Element*>(address), size};
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(elements_.data(), elements_.size_bytes()); }

  std::span<Element> GetElements() const { return elements_; }
  Element& operator[](std::size_t index) const { return elements_[index]; }

 private:
  std::span<Element> elements_;
};

}  // namespace godwit::bench
