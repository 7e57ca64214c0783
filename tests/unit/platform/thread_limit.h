#pragma once

#include <cstddef>
#include <system_error>
#include <thread>

#include <gtest/gtest.h>
#include <pthread.h>

namespace godwit::platform {

// No thread can start while an instance exists.
class ThreadLimit {
 public:
  ThreadLimit() {
    pthread_attr_t attributes;
    pthread_getattr_default_np(&original_attributes_);
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, std::size_t{1} << 60);
    pthread_setattr_default_np(&attributes);
    EXPECT_THROW(std::thread([] {}).join(), std::system_error);
  }
  ThreadLimit(const ThreadLimit&) = delete;
  ThreadLimit& operator=(const ThreadLimit&) = delete;
  ~ThreadLimit() { pthread_setattr_default_np(&original_attributes_); }

 private:
  pthread_attr_t original_attributes_{};
};

}  // namespace godwit::platform
