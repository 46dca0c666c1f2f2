#include "server/log_sink.h"

#include <fcntl.h>
#include <google/protobuf/stubs/logging.h>
#include <spdlog/sinks/base_sink.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>

namespace lemark {
namespace {

// The flag belongs to an open file that a shell may share, so a pipe or terminal is opened again if
// permitted.
void set_non_blocking(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || S_ISREG(status.st_mode)) return;
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  if (const int reopened = open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC); reopened >= 0) {
    dup2(reopened, descriptor);
    close(reopened);
  }
  fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) | O_NONBLOCK);
}

class NonBlockingSink : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit NonBlockingSink(int descriptor) : descriptor_(descriptor) {}

 private:
  void sink_it_(const spdlog::details::log_msg& record) override {
    flush_();
    if (!unwritten_text_.empty()) {
      ++dropped_line_count_;
      return;
    }
    spdlog::memory_buf_t text;
    if (dropped_line_count_ > 0) {
      const std::string message =
          fmt::format("dropped {} log lines, because the output was full", dropped_line_count_);
      formatter_->format({record.logger_name, spdlog::level::warn, message}, text);
      dropped_line_count_ = 0;
    }
    formatter_->format(record, text);
    unwritten_text_.assign(text.data(), text.size());
    flush_();
  }

  void flush_() override {
    if (unwritten_text_.empty()) return;
    const ssize_t byte_count = write(descriptor_, unwritten_text_.data(), unwritten_text_.size());
    if (byte_count > 0) unwritten_text_.erase(0, byte_count);
  }

  const int descriptor_;
  std::string unwritten_text_;  // Kept so that the reader never gets part of a line.
  uint64_t dropped_line_count_ = 0;
};

}  // namespace

spdlog::sink_ptr create_non_blocking_sink(int descriptor) {
  set_non_blocking(STDERR_FILENO);
  set_non_blocking(descriptor);
  return std::make_shared<NonBlockingSink>(descriptor);
}

void silence_protobuf_errors() {
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel level, const char* file_name, int line_number,
                                     const std::string& message) {
    if (level == google::protobuf::LOGLEVEL_FATAL)
      fmt::print(stderr, "{}:{}: {}\n", file_name, line_number, message);
  });
}

}  // namespace lemark
