#include "server/follow_session.h"

#include "rpc/member_conversions.h"
#include "server/request_parsing.h"

namespace lemark {
namespace {

constexpr size_t max_follow_request_bytes = 1024;
constexpr size_t max_follow_field_count = 64;
constexpr size_t max_party_feed_count = 16;
constexpr size_t max_unsent_feed_bytes = size_t{4} << 20;

}  // namespace

FollowSession::FollowSession(ServiceLoop& loop, SharedCaller caller)
    : ServerCall(loop, std::move(caller), max_follow_request_bytes) {
  ++usage_.feed_stream_count;
}

FollowSession::~FollowSession() { --usage_.feed_stream_count; }

void FollowSession::handle_message(ByteView message) {
  pause_input();
  context_.require_serving();
  if (usage_.feed_stream_count > max_party_feed_count) {
    throw_error(ErrorCode::overloaded, "{} has {} Follow streams, its limit", caller_->name,
                max_party_feed_count);
  }
  require_field_count(message, max_follow_field_count);
  const auto request = http2::parse_proto<v1::FollowRequest>(message);
  WatchQuery query = from_proto(request.feed());
  caller_->require_account_access(query.member);
  subscriber_ = std::make_shared<FeedSubscriber>();
  subscriber_->query = std::move(query);
  subscriber_->is_indexes_only = request.indexes_only();
  run_when_permitted(1, [this] { start_subscription(); });
}

void FollowSession::handle_input_end() {
  finish_output(http2::to_status(Error(ErrorCode::invalid_argument, "the call has no request")));
}

void FollowSession::handle_close(const http2::Status& /*status*/) {
  if (subscriber_) subscriber_->has_ended = true;
}

void FollowSession::start_subscription() {
  subscriber_->callback = [&host = context_.host, &loop = get_loop(),
                           weak_self = std::weak_ptr(share_as<FollowSession>())](Result<FeedUpdate> result) {
    // The update may be from after the removal of the caller's key.
    host.refresh_callers();
    loop.post_task([weak_self, result = std::move(result)]() mutable {
      const auto self = weak_self.lock();
      if (!self || !self->is_open() || !self->subscriber_) return;
      try {
        self->send_update(std::move(result));
      } catch (const Error& error) {
        std::exchange(self->subscriber_, nullptr)->has_ended = true;
        self->context_.metrics.count_request_error(error.get_code());
        self->finish_output(http2::to_status(error));
      }
    });
  };
  context_.metrics.count_event("feed_stream_started");
  post_request([subscriber = subscriber_](Replica& replica) { replica.add_feed_subscriber(subscriber); });
}

void FollowSession::send_update(Result<FeedUpdate> result) {
  context_.callers.require_current_caller(*caller_);
  context_.require_serving();
  if (const auto* error = std::get_if<Error>(&result)) throw Error(*error);
  if (get_unsent_bytes() > max_unsent_feed_bytes) {
    throw_error(ErrorCode::overloaded, "the stream has {} unread bytes; catch up with Watch",
                get_unsent_bytes());
  }
  send_proto(to_proto(std::get<FeedUpdate>(std::move(result))));
}

}  // namespace lemark
