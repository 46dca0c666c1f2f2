#include <google/protobuf/descriptor.pb.h>

#include "grpc/health/v1/health.pb.h"
#include "grpc/reflection/v1/reflection.pb.h"
#include "server/services.h"

namespace lemark {
namespace {

namespace health = grpc::health::v1;
namespace reflection = grpc::reflection::v1;
using google::protobuf::DescriptorPool;
using google::protobuf::FileDescriptor;

constexpr size_t max_request_bytes = 1024;
constexpr auto health_poll_interval = std::chrono::milliseconds(500);
constexpr std::array service_names = {"lemark.v1.Ledger", "lemark.v1.Operator", "grpc.health.v1.Health",
                                      "grpc.reflection.v1.ServerReflection"};

// Answers Check, or Watch, which stays open and reports each change.
class HealthCall final : public http2::Stream {
 public:
  HealthCall(const RpcServer& server, bool is_watch)
      : Stream(max_request_bytes), server_(server), is_watch_(is_watch) {}

 private:
  using Response = health::HealthCheckResponse;

  void handle_message(ByteView message) override {
    discard_input();
    const std::string name = http2::parse_proto<health::HealthCheckRequest>(message).service();
    if (name.empty() || std::ranges::count(service_names, name) > 0) return report_status();
    if (!is_watch_) throw_error(ErrorCode::not_found, "the server has no such service");
    send_status(Response::SERVICE_UNKNOWN);
  }
  void handle_input_end() override { throw_error(ErrorCode::invalid_argument, "the call has no request"); }

  void report_status() {
    send_status(server_.is_ready() ? Response::SERVING : Response::NOT_SERVING);
    if (!is_watch_) return finish_output();
    get_loop().schedule_task(http2::Clock::now() + health_poll_interval,
                             [call = std::weak_ptr(share_as<HealthCall>())] {
                               if (const auto self = call.lock(); self && self->is_open())
                                 self->report_status();
                             });
  }
  void send_status(Response::ServingStatus status) {
    if (std::exchange(sent_status_, status) == status) return;
    Response response;
    response.set_status(status);
    send_proto(response);
  }

  const RpcServer& server_;
  const bool is_watch_;
  Response::ServingStatus sent_status_ = Response::UNKNOWN;
};

// Adds `file` and the files that it imports.
void add_file_descriptors(const FileDescriptor& file, reflection::FileDescriptorResponse& response) {
  thread_local std::map<const FileDescriptor*, std::string> encoded_files;
  std::string& encoded = encoded_files[&file];
  if (encoded.empty()) {
    google::protobuf::FileDescriptorProto message;
    file.CopyTo(&message);
    encoded = message.SerializeAsString();
  }
  response.add_file_descriptor_proto(encoded);
  for (int index = 0; index < file.dependency_count(); ++index)
    add_file_descriptors(*file.dependency(index), response);
}

reflection::ServerReflectionResponse answer_reflection_request(
    const reflection::ServerReflectionRequest& request) {
  reflection::ServerReflectionResponse response;
  response.set_valid_host(request.host());
  *response.mutable_original_request() = request;
  const DescriptorPool& pool = *DescriptorPool::generated_pool();
  if (request.has_list_services()) {
    for (const char* name : service_names)
      response.mutable_list_services_response()->add_service()->set_name(name);
  } else if (pool.FindMessageTypeByName(request.all_extension_numbers_of_type()) != nullptr) {
    response.mutable_all_extension_numbers_response()->set_base_type_name(
        request.all_extension_numbers_of_type());
  } else if (const FileDescriptor* file =
                 request.has_file_by_filename()
                     ? pool.FindFileByName(request.file_by_filename())
                     : pool.FindFileContainingSymbol(request.file_containing_symbol())) {
    add_file_descriptors(*file, *response.mutable_file_descriptor_response());
  } else {
    response.mutable_error_response()->set_error_code(static_cast<int>(http2::StatusCode::not_found));
    response.mutable_error_response()->set_error_message("no such file, symbol or extension");
  }
  return response;
}

class ReflectionStream final : public http2::Stream {
 public:
  ReflectionStream() : Stream(max_request_bytes) {}

 private:
  void handle_message(ByteView message) override {
    send_proto(answer_reflection_request(http2::parse_proto<reflection::ServerReflectionRequest>(message)));
    pause_input();
  }
  void handle_output_drained() override { resume_input(); }
  void handle_input_end() override { finish_output(); }
};

}  // namespace

void add_standard_services(RpcServer& server) {
  for (const bool is_watch : {false, true}) {
    server.add_public_method(
        fmt::format("/grpc.health.v1.Health/{}", is_watch ? "Watch" : "Check"),
        [&server, is_watch](const auto& /*call*/) { return std::make_shared<HealthCall>(server, is_watch); });
  }
  // The two versions have the same encoding.
  for (const char* version : {"v1", "v1alpha"}) {
    server.add_public_method(
        fmt::format("/grpc.reflection.{}.ServerReflection/ServerReflectionInfo", version),
        [](const auto& /*call*/) { return std::make_shared<ReflectionStream>(); });
  }
}

}  // namespace lemark
