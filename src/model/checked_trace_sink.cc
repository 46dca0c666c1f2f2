#include "model/checked_trace_sink.h"

#include <spdlog/spdlog.h>

#include "common/file.h"
#include "io/file_system.h"
#include "model/event_text.h"

namespace lemark {
namespace {

constexpr size_t max_halt_reason_bytes = size_t{1} << 20;

std::filesystem::path get_halt_path(const std::filesystem::path& directory) { return directory / "halted"; }

bool is_halt_at_answer(std::string_view reason) {
  const std::string_view event_text = reason.substr(0, reason.find('('));
  constexpr Step answer_steps[] = {Step::answer_query,    Step::answer_pending, Step::answer_status,
                                   Step::confirm_absence, Step::answer_expired, Step::send_receipts};
  return std::ranges::any_of(answer_steps,
                             [&](Step step) { return event_text.ends_with(" " + format_step_name(step)); });
}

const TraceRecorderOptions& check_not_halted(const TraceRecorderOptions& options) {
  if (!exists(get_halt_path(options.directory))) return options;
  const std::string reason = read_text_file(get_halt_path(options.directory), max_halt_reason_bytes);
  if (!is_halt_at_answer(reason)) {
    throw_error(ErrorCode::corrupt_data,
                "{}\nThe replica stays halted until you run: lemark trace acknowledge {}", reason,
                options.directory.string());
  }
  spdlog::warn("starting after a halt at an answer, which changed no state and was never sent: {}", reason);
  acknowledge_halt(options.directory);
  return options;
}

std::string format_illegal_step(const TraceEvent& event, const model::ConditionFailure& failure) {
  return fmt::format("{}\n  failed condition: {}", format_event(event), format_failure(failure));
}

}  // namespace

CheckedTraceSink::CheckedTraceSink(ReplicaId replica, TraceSink& next_sink)
    : replica_(replica), next_sink_(next_sink), checker_(replica) {}

void CheckedTraceSink::record_event(const TraceEvent& event) {
  if (halt_reason_.empty()) {
    next_sink_.record_event(event);
    try {
      checker_.check_event(event);
      return;
    } catch (const model::ConditionFailure& failure) {
      halt_reason_ =
          fmt::format("r{} halted at an illegal step: {}", replica_, format_illegal_step(event, failure));
    }
  }
  throw LocalFailure(Error(ErrorCode::corrupt_data, halt_reason_));
}

std::string CheckedTraceSink::describe_illegal_step(const TraceEvent& event) {
  try {
    checker_.check_guard(event);
    return {};
  } catch (const model::ConditionFailure& failure) {
    return format_illegal_step(event, failure);
  }
}

TraceRecorder::TraceRecorder(const TraceRecorderOptions& options, const SigningKey& key)
    : options_(check_not_halted(options)),
      writer_({.directory = options.directory,
               .anchor_path = options.anchor_path,
               .replica = options.replica,
               .backups = std::exchange(options_.backups, {}),
               .vote_without_backup = options.vote_without_backup,
               .disk_space = options.disk_space},
              key),
      checked_sink_(options.replica, writer_) {}

void TraceRecorder::write_and_check_event(const TraceEvent& event) {
  if (!options_.check_steps) return writer_.record_event(event);
  const bool was_halted = !checked_sink_.get_halt_reason().empty();
  try {
    checked_sink_.record_event(event);
  } catch (const LocalFailure&) {
    if (!was_halted) {
      replace_file(get_halt_path(options_.directory), checked_sink_.get_halt_reason());
      writer_.close_trace();
      if (options_.before_halt) options_.before_halt();
    }
    throw;
  }
}

std::string acknowledge_halt(const std::filesystem::path& trace_directory) {
  const std::filesystem::path path = get_halt_path(trace_directory);
  if (!exists(path))
    throw_error(ErrorCode::not_found, "the replica has not halted: {} does not exist", path.string());
  std::string reason = read_text_file(path, max_halt_reason_bytes);
  get_posix_file_system().remove_file(path);
  get_posix_file_system().sync_directory(trace_directory);
  return reason;
}

}  // namespace lemark
