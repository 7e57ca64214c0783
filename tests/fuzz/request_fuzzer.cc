// Executes a sequence of native requests, some of them concurrently, in a session on a simulated
// cluster. After the logoff, each must have a valid response, and no handle may remain.

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/stubs/logging.h>

#include "frontend/native/field_limit.h"
#include "frontend/native/operations.h"
#include "frontend/native/responses.h"
#include "unit/sessions/session_fixture.h"

namespace godwit::frontend::native {
namespace {

// Repeats `payload` beyond the size from which FindExcessField examines a request.
void CheckFieldLimit(const std::string& payload) {
  if (!payload.starts_with('\x4A')) return;  // Only for a lock request, because it is slow.
  std::string repeated;
  while (repeated.size() / 2 <= kMaxFieldCount) repeated += payload;
  const auto excess = FindExcessField(repeated);
  GODWIT_CHECK(!excess || excess->offset < repeated.size(), "offset={} is invalid", excess->offset);
}

class RequestRunner : private sessions::SessionFixture {
 public:
  void RunRequests(FuzzedDataProvider& input) {
    handle_id_base_ = ToInteger(OpenHandle()) - 1;
    std::ignore = TryOpen("rwdt");
    TaskScope requests;
    while (input.remaining_bytes() > 0) {
      requests.Spawn(ServeRequest(input.ConsumeRandomLengthString()));
      simulation.RunFor(input.ConsumeIntegral<std::uint8_t>() * 20us);
    }
    std::ignore = simulation.RunTask(manager.EndSession(session));
    GODWIT_CHECK(first.service.GetHandleCount() == 0, "a handle outlives the logoff");
    const bool is_complete = simulation.RunUntil([&] { return requests.IsEmpty(); });
    GODWIT_CHECK(is_complete, "a request has no response");
  }

 private:
  void TestBody() override {}

  // Makes handle_id=N name the session's Nth handle, because the input cannot guess its random ID.
  void TranslateHandleId(proto::Request& request) const {
    const auto* body_field = proto::Request::descriptor()->FindFieldByNumber(request.body_case());
    if (body_field == nullptr) return;
    auto& body = *proto::Request::GetReflection()->MutableMessage(&request, body_field);
    const auto* field = body.GetDescriptor()->FindFieldByName("handle_id");
    const std::uint64_t index = field == nullptr ? 0 : body.GetReflection()->GetUInt64(body, field);
    if (index != 0) body.GetReflection()->SetUInt64(&body, field, handle_id_base_ + index);
  }

  Task<> ServeRequest(std::string payload) {
    CheckFieldLimit(payload);
    Exchange exchange;
    if (!exchange.GetRequest().ParseFromString(payload)) co_return;
    TranslateHandleId(exchange.GetRequest());
    const Status status = co_await ExecuteRequest(*session, exchange);
    std::string frame;
    EncodeResponse(exchange, status, frame);
    proto::Response response;
    GODWIT_CHECK(response.ParseFromString(frame.append(exchange.GetResponseData())),
                 "the response to {} is malformed", exchange.GetRequest().ShortDebugString());
  }

  std::uint64_t handle_id_base_ = 0;
};

}  // namespace
}  // namespace godwit::frontend::native

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const google::protobuf::LogSilencer silencer;
  FuzzedDataProvider input(data, size);
  godwit::frontend::native::RequestRunner().RunRequests(input);
  return 0;
}
