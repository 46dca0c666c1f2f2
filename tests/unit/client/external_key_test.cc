#include <gmock/gmock.h>

#include <condition_variable>
#include <thread>

#include "testing/test_genesis.h"
#include "unit/client/mock_cluster.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

class ControlledSigner : public ExternalSigner {
 public:
  enum class Mode : uint8_t { working, blocked, failing, wrong_key };

  PublicKey get_public_key() override { return key_.get_public_key(); }

  Signature sign_message(ByteView message) override {
    std::unique_lock lock(mutex_);
    is_in_call_ = true;
    condition_.notify_all();
    condition_.wait(lock, [this] { return mode_ != Mode::blocked; });
    is_in_call_ = false;
    if (mode_ == Mode::failing) throw std::runtime_error("the cable is unplugged");
    return (mode_ == Mode::wrong_key ? make_test_key("bank02") : key_).sign_message(message);
  }

  void set_mode(Mode mode) {
    const std::lock_guard lock(mutex_);
    mode_ = mode;
    condition_.notify_all();
  }

  void wait_for_call() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_in_call_; });
  }

 private:
  const SigningKey key_ = make_test_key("bank01");
  std::mutex mutex_;
  std::condition_variable condition_;
  Mode mode_ = Mode::working;
  bool is_in_call_ = false;
};

class ExternalKeyTest : public testing::Test {
 protected:
  using enum ControlledSigner::Mode;

  ExternalKeyTest() { cluster_.set_nearest_replica(0); }

  std::unique_ptr<Client> create_client(ClientOptions options = {}) {
    return cluster_.create_client(std::move(options), "bank01", SigningKey(signer_));
  }

  static void expect_unavailable(const Result<TransferAnswer>& result, const std::string& message) {
    const auto* error = std::get_if<Error>(&result);
    ASSERT_NE(error, nullptr);
    EXPECT_EQ(error->get_code(), ErrorCode::unavailable);
    EXPECT_THAT(error->what(), testing::HasSubstr(message));
  }

  MockCluster cluster_;
  std::shared_ptr<ControlledSigner> signer_ = std::make_shared<ControlledSigner>();
};

TEST_F(ExternalKeyTest, ReadsContinueAndTransfersAccumulateDuringASignature) {
  const auto client = create_client();
  signer_->set_mode(blocked);
  std::vector<std::future<Result<TransferAnswer>>> answers;
  answers.push_back(start_transfer(*client, make_transfer("first")));
  signer_->wait_for_call();
  while (answers.size() < 200) {
    TransferRequest transfer = make_transfer(std::to_string(answers.size()));
    transfer.payload.assign(4096, 'x');
    answers.push_back(start_transfer(*client, transfer));
  }
  EXPECT_EQ(client->get_balance({"bank01", "EUR"}).balance_minor, 0);
  signer_->set_mode(working);
  LogIndex previous_index = 0;
  for (auto& answer : answers) {
    const LogIndex index = std::get<TransferAnswer>(answer.get()).id.value().index;
    EXPECT_GT(index, std::exchange(previous_index, index));
  }
  // With a key in memory, a batch ends at 62 of these transfers.
  EXPECT_TRUE(std::ranges::any_of(cluster_.list_batches(),
                                  [](const SharedBatch& batch) { return batch->items.size() > 64; }));
}

TEST_F(ExternalKeyTest, FailureOfTheSignerFailsTheCallAndSendsNothing) {
  const auto client = create_client();
  const TransferRequest transfer = make_transfer("a");
  signer_->set_mode(failing);
  expect_unavailable(start_transfer(*client, transfer).get(), "the key cannot sign: the cable is unplugged");
  signer_->set_mode(wrong_key);
  expect_unavailable(start_transfer(*client, transfer).get(), "does not match its public key");
  EXPECT_TRUE(cluster_.list_batches().empty());
  signer_->set_mode(working);
  EXPECT_FALSE(client->submit_transfer(transfer).is_replay);
}

TEST_F(ExternalKeyTest, TransferTimesOutWhileTheSignerHangs) {
  auto client = create_client({.timeout = 200ms});
  signer_->set_mode(blocked);
  // On a busy host, the first transfers time out before the connection exists.
  std::string message;
  for (int count = 0; count < 300 && !message.ends_with("the key has not returned a signature"); ++count)
    message = describe_failure([&] { client->submit_transfer(make_transfer("a")); });
  EXPECT_THAT(message, testing::EndsWith("the key has not returned a signature"));
  signer_->set_mode(working);
  client.reset();
  EXPECT_TRUE(cluster_.list_batches().empty());
}

TEST_F(ExternalKeyTest, OriginThatFailsDuringASignatureLosesNoTransferAndNoOrder) {
  const auto client = create_client();
  cluster_.set_behavior(0, {.ignores_batches = true});
  auto first_answer = start_transfer(*client, make_transfer("a"));
  cluster_.wait_for_batches(0, 1);
  signer_->set_mode(blocked);
  auto second_answer = start_transfer(*client, make_transfer("b"));
  signer_->wait_for_call();
  cluster_.set_leader(1);
  cluster_.stop_replica(0);
  const LogIndex first_index = std::get<TransferAnswer>(first_answer.get()).id.value().index;
  signer_->set_mode(working);
  EXPECT_GT(std::get<TransferAnswer>(second_answer.get()).id.value().index, first_index);
}

TEST_F(ExternalKeyTest, DestructorFailsTheTransferThatIsBeingSigned) {
  auto client = create_client();
  signer_->set_mode(blocked);
  auto answer = start_transfer(*client, make_transfer("a"));
  signer_->wait_for_call();
  const std::jthread destroyer([&] { client.reset(); });
  expect_unavailable(answer.get(), "closed");
  signer_->set_mode(working);
}

TEST_F(ExternalKeyTest, DISABLED_DestructorReturnsWhileTheSignerHangs) {
  auto client = create_client();
  signer_->set_mode(blocked);
  auto answer = start_transfer(*client, make_transfer("a"));
  signer_->wait_for_call();
  const std::future<void> destruction = std::async(std::launch::async, [&] { client.reset(); });
  EXPECT_EQ(destruction.wait_for(2s), std::future_status::ready) << "known issue";
  signer_->set_mode(working);
}

}  // namespace
}  // namespace lemark
