#pragma once

#include "server/server_call.h"

namespace lemark {

// One Follow stream. It ends instead of buffering for a slow reader, who then catches up with Watch.
class FollowSession final : public ServerCall {
 public:
  FollowSession(ServiceLoop& loop, SharedCaller caller);
  ~FollowSession() override;

 private:
  void handle_message(ByteView message) override;
  void handle_input_end() override;
  void handle_close(const http2::Status& status) override;

  void start_subscription();
  // Throws the Error that ends the stream.
  void send_update(Result<FeedUpdate> result);

  SharedFeedSubscriber subscriber_;
};

}  // namespace lemark
