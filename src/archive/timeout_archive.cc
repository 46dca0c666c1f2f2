#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>

#include "archive/archive.h"
#include "common/error.h"
#include "common/named_thread.h"

namespace lemark {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration prompt_read_timeout = std::chrono::milliseconds(500);
// After a read that took this long, the next one tries the other archives first.
constexpr Duration slow_read_duration = std::chrono::milliseconds(100);
constexpr Duration idle_thread_timeout = std::chrono::seconds(30);
// A stalled archive holds at most this many further readers, so that the others can serve local data.
constexpr size_t max_stalled_read_count = 4;
// Between two background calls to a stalled archive lies this fraction of the stall's duration. So the number
// of blocked threads grows with the logarithm of that duration.
constexpr int probe_interval_divisor = 8;
// The limit of that interval while no call is blocked, since nothing else can end the stall then.
constexpr Duration max_idle_probe_interval = std::chrono::seconds(1);

// Runs each task at once, on a new thread if none is idle. The threads are detached, because a call to a hung
// file system cannot be interrupted.
class ElasticPool : public std::enable_shared_from_this<ElasticPool> {
 public:
  void start_task(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    if (tasks_.size() >= idle_thread_count_) start_thread();
    tasks_.push_back(std::move(task));
    task_condition_.notify_one();
  }

 private:
  void start_thread() {
    try {
      start_named_thread("archive-call", ThreadClass::background, [pool = shared_from_this()] {
        pool->run_tasks();
      }).detach();
    } catch (const std::system_error& error) {
      throw_error(ErrorCode::unavailable, "cannot start a thread: {}", error.what());
    }
    ++idle_thread_count_;
  }

  void run_tasks() {
    std::unique_lock lock(mutex_);
    while (task_condition_.wait_for(lock, idle_thread_timeout, [this] { return !tasks_.empty(); })) {
      std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      --idle_thread_count_;
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
      ++idle_thread_count_;
    }
    --idle_thread_count_;
  }

  std::mutex mutex_;
  std::condition_variable task_condition_;
  std::deque<std::function<void()>> tasks_;
  size_t idle_thread_count_ = 0;
};

// A stall lasts from a timeout until the next call that succeeds. Thread-safe.
class StallTracker : public std::enable_shared_from_this<StallTracker> {
 public:
  bool is_stalled() const {
    const std::lock_guard lock(mutex_);
    return start_time_.has_value();
  }
  // `is_finished` shows whether the call has ended meanwhile, after which nothing would end the stall.
  // Returns true if a stall starts.
  bool record_timeout(const std::atomic<bool>& is_finished) {
    const std::lock_guard lock(mutex_);
    if (start_time_ || is_finished) return false;
    start_time_ = next_probe_time_ = next_idle_probe_time_ = SteadyClock::now();
    return true;
  }
  void record_response() {
    const std::lock_guard lock(mutex_);
    start_time_.reset();
  }

  // Both throw Error(unavailable) if the call is not admitted. A read counts while its result is held.
  std::shared_ptr<void> admit_read() {
    const std::lock_guard lock(mutex_);
    if (!start_time_) return nullptr;
    if (stalled_read_count_ >= max_stalled_read_count) throw_stall_error(*start_time_);
    ++stalled_read_count_;
    return {nullptr, [tracker = shared_from_this()](void*) { --tracker->stalled_read_count_; }};
  }
  void admit_background_call() {
    const std::lock_guard lock(mutex_);
    if (!start_time_) return;
    const auto now = SteadyClock::now();
    if (now < (running_call_count_ > 0 ? next_probe_time_ : next_idle_probe_time_))
      throw_stall_error(*start_time_);
    next_probe_time_ = now + (now - *start_time_) / probe_interval_divisor;
    next_idle_probe_time_ = std::min(next_probe_time_, now + max_idle_probe_interval);
  }
  void record_call_start() { ++running_call_count_; }
  void record_call_end() { --running_call_count_; }
  // The archiver gets `delay` for the other archives before it waits for this one again.
  void postpone_probe(Duration delay) {
    const std::lock_guard lock(mutex_);
    next_probe_time_ = std::max(next_probe_time_, SteadyClock::now() + delay);
    next_idle_probe_time_ = SteadyClock::now() + delay;
  }

 private:
  [[noreturn]] static void throw_stall_error(SteadyClock::time_point start_time) {
    throw_error(ErrorCode::unavailable, "no response for {} s",
                std::chrono::ceil<std::chrono::seconds>(SteadyClock::now() - start_time).count());
  }

  mutable std::mutex mutex_;
  std::optional<SteadyClock::time_point> start_time_;
  SteadyClock::time_point next_probe_time_;
  SteadyClock::time_point next_idle_probe_time_;
  std::atomic<size_t> running_call_count_ = 0;
  std::atomic<size_t> stalled_read_count_ = 0;
};

class TimeoutArchive final : public Archive {
 public:
  TimeoutArchive(std::shared_ptr<Archive> archive, Duration timeout)
      : archive_(std::move(archive)), timeout_(timeout) {}

  std::string get_location() const override { return archive_->get_location(); }
  bool is_stalled() const override { return tracker_->is_stalled(); }

  void write_object(const std::string& name, ByteView content) override {
    tracker_->admit_background_call();
    run_call(content.size(), [name, copy = to_bytes(content)](Archive& archive) {
      archive.write_object(name, copy);
      return std::monostate();
    });
  }

  std::optional<Bytes> try_read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    if (is_stalled() || was_last_read_slow_.exchange(false)) return std::nullopt;
    const auto start_time = SteadyClock::now();
    auto content = try_call(std::min(timeout_, prompt_read_timeout),
                            [=](Archive& archive) { return archive.read_range(name, offset, max_bytes); });
    was_last_read_slow_ = content && SteadyClock::now() - start_time >= slow_read_duration;
    return content;
  }

  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return run_call(max_bytes, [=, admission = tracker_->admit_read()](Archive& archive) {
      return archive.read_range(name, offset, max_bytes);
    });
  }

  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    tracker_->admit_background_call();
    return run_call(max_bytes, [=](Archive& archive) { return archive.read_back_object(name, max_bytes); });
  }

  std::vector<std::string> list_objects(const std::string& directory) override {
    tracker_->admit_background_call();
    return run_call(size_t{1} << 20, [=](Archive& archive) { return archive.list_objects(directory); });
  }

  void reset_volume_binding() override { archive_->reset_volume_binding(); }

  std::string read_object_identity(const std::string& name) override {
    tracker_->admit_background_call();
    return run_call(0, [=](Archive& archive) { return archive.read_object_identity(name); });
  }

  std::string find_foreign_object() override {
    tracker_->admit_background_call();
    return run_call(size_t{1} << 20, [](Archive& archive) { return archive.find_foreign_object(); });
  }

 private:
  // Returns nothing after `timeout`. `call` may outlive this object.
  template <typename Call, typename Value = std::invoke_result_t<Call, Archive&>>
  std::optional<Value> try_call(Duration timeout, Call call) {
    const auto is_finished = std::make_shared<std::atomic<bool>>(false);
    const auto task = std::make_shared<std::packaged_task<Result<Value>()>>(
        [archive = archive_, tracker = tracker_, is_finished, call = std::move(call)] {
          tracker->record_call_start();
          Result<Value> result = capture_error([&] { return call(*archive); });
          tracker->record_call_end();
          *is_finished = true;
          const auto* error = std::get_if<Error>(&result);
          if (error == nullptr || error->get_code() == ErrorCode::not_found) tracker->record_response();
          return result;
        });
    std::future<Result<Value>> future = task->get_future();
    pool_->start_task([task] { (*task)(); });
    if (future.wait_for(timeout) != std::future_status::ready) {
      if (tracker_->record_timeout(*is_finished)) spdlog::warn("the archive {} is stalled", get_location());
      return std::nullopt;
    }
    Result<Value> result = future.get();
    if (const auto* error = std::get_if<Error>(&result)) throw *error;
    return std::get<Value>(std::move(result));
  }

  template <typename Call, typename Value = std::invoke_result_t<Call, Archive&>>
  Value run_call(size_t body_bytes, Call call) {
    const Duration timeout = timeout_ + std::chrono::seconds(body_bytes / min_archive_bytes_per_second);
    if (auto value = try_call(timeout, std::move(call))) return std::move(*value);
    tracker_->postpone_probe(timeout_);
    throw_error(ErrorCode::unavailable, "no response within the timeout of {} ms",
                std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  }

  const std::shared_ptr<Archive> archive_;
  const Duration timeout_;
  std::atomic<bool> was_last_read_slow_ = false;
  const std::shared_ptr<ElasticPool> pool_ = std::make_shared<ElasticPool>();
  const std::shared_ptr<StallTracker> tracker_ = std::make_shared<StallTracker>();
};

}  // namespace

std::shared_ptr<Archive> make_timeout_archive(std::shared_ptr<Archive> archive, Duration timeout) {
  return std::make_shared<TimeoutArchive>(std::move(archive), timeout);
}

}  // namespace lemark
