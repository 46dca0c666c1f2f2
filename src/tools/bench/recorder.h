#pragma once

#include <fstream>
#include <mutex>

#include "client/backoff.h"
#include "client/types.h"
#include "presentation/formats.h"

namespace lemark {

// Writes each request with its answer as a JSON line, in the format of a workload file. Thread-safe.
class Recorder {
 public:
  explicit Recorder(const std::filesystem::path& path);

  // Each returns a callback that records the request with its result, and then calls `callback`.
  Callback<TransferAnswer> record_transfer(std::string_view member, const TransferRequest& transfer,
                                           Callback<TransferAnswer> callback);
  Callback<TransferAnswer> record_status(std::string_view member, const StatusQuery& query,
                                         Callback<TransferAnswer> callback);
  Callback<BalanceAnswer> record_balance(std::string_view member, const BalanceQuery& query,
                                         Callback<BalanceAnswer> callback);
  void record_pending(std::string_view member, std::string_view reference, EntryId id);
  // Throws Error(io_failure) if any write failed.
  void flush_file();

 private:
  template <typename Answer>
  Callback<Answer> record_request(Json request, Callback<Answer> callback);
  double get_offset_ms() const;
  void write_line(const Json& line);

  const std::filesystem::path path_;
  const TimePoint start_time_ = Clock::now();
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace lemark
