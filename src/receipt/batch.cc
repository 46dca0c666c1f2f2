#include "receipt/batch.h"

#include "common/codec.h"
#include "common/text.h"
#include "crypto/parallel_hash.h"
#include "operations/operation_table.h"
#include "receipt/batch_list.h"
#include "receipt/configuration.h"
#include "receipt/merkle.h"

namespace lemark {
namespace {

constexpr std::string_view transfer_tag = "lemark/transfer/v1";
constexpr std::string_view batch_tag = "lemark/batch/v1";
constexpr std::string_view signature_tag = "lemark/signature/v1";
constexpr std::string_view salt_tag = "lemark/salt/v1";
constexpr std::string_view conditional_salt_tag = "lemark/salt/v2";
constexpr std::string_view condition_proof_tag = "lemark/salt/v3";
constexpr std::string_view salt_seed_tag = "lemark/salt-seed/v1";
// Bounds the encoding of a transfer without its payload, since a string has at most 256 bytes.
constexpr size_t max_encoded_fields_bytes = 1536;

void validate_transfer_count(size_t transfer_count) {
  if (transfer_count == 0 || transfer_count > max_batch_transfer_count) {
    throw_error(ErrorCode::invalid_argument, "batch has {} transfers, expected 1 to {}", transfer_count,
                max_batch_transfer_count);
  }
}

// Leaves both digests zero.
BatchItem make_batch_item(std::string_view member, const Transfer& transfer) {
  return {{member, transfer.operation, transfer.reference, transfer.created_at, transfer.debtor_account,
           transfer.creditor_account, transfer.amount_minor, transfer.currency},
          transfer.payload};
}

void validate_item_condition(Operation operation, const TransferCondition& condition) {
  validate_transfer_condition(condition);
  if (condition.options && operation != Operation::transfer)
    throw_error(ErrorCode::invalid_argument, "operation {} has no options", static_cast<unsigned>(operation));
}

void read_conditions(ByteReader& reader, SignedBatch& batch) {
  batch.has_conditions = true;
  reader.read_fields(batch.stream);
  if (batch.stream && batch.stream->sequence == 0)
    throw_error(ErrorCode::invalid_argument, "stream sequence is 0, expected at least 1");
  for (BatchItem& item : batch.items) {
    reader.read_fields(item.condition);
    validate_item_condition(item.fields.operation, item.condition);
    if (item.condition.options) batch.rules_version = std::max(batch.rules_version, queue_rules_version);
  }
}

// Leaves tree_size and every digest zero.
std::shared_ptr<SignedBatch> decode_batch(SharedBytes encoded) {
  if (encoded.size() > max_batch_bytes) {
    throw_error(ErrorCode::invalid_argument, "batch has {} bytes, the limit is {}", encoded.size(),
                max_batch_bytes);
  }
  auto batch = std::make_shared<SignedBatch>();
  batch->encoded = std::move(encoded);
  ByteReader reader(batch->encoded.get_view());
  const auto version = reader.read_value<uint8_t>();
  if (version < initial_format_version || version > format_version_4) {
    throw_error(ErrorCode::invalid_argument, "batch version is {}, expected {} to {}", version,
                initial_format_version, format_version_4);
  }
  uint32_t transfer_count = 0;
  reader.read_fields(batch->member, batch->public_key, batch->signature, transfer_count);
  validate_party_name("member", batch->member);
  validate_transfer_count(transfer_count);

  batch->items.reserve(transfer_count);
  for (uint32_t offset = 0; offset < transfer_count; ++offset) {
    const auto transfer = reader.read_value<Transfer>();
    validate_transfer(transfer);
    batch->rules_version =
        std::max(batch->rules_version, get_operation_definition(transfer.operation).rules_version);
    batch->may_have_reference_list |=
        !transfer.payload.empty() && transfer.reference.find("/listed/") != std::string_view::npos;
    batch->items.push_back(make_batch_item(batch->member, transfer));
  }
  if (version >= salted_format_version) reader.read_fields(batch->salt_seed.emplace());
  if (version == guarded_format_version) {
    reader.read_fields(batch->check_time.emplace());
    for (BatchItem& item : batch->items) reader.read_fields(item.condition.is_checked);
  }
  if (version == format_version_4) read_conditions(reader, *batch);
  // Such a batch waits until the ledger has format version 4, without which no snapshot holds the queue.
  if (batch->rules_version >= queue_rules_version && !batch->has_conditions)
    throw_error(ErrorCode::invalid_argument, "a command requires batch version 4, not {}", version);
  reader.expect_end();
  return batch;
}

void set_transfer_digests(std::span<const std::shared_ptr<SignedBatch>> batches) {
  std::vector<ByteView> payloads;
  payloads.reserve(batches.size() == 1 ? batches.front()->items.size() : batches.size());
  for (const auto& batch : batches) {
    for (const BatchItem& item : batch->items) payloads.push_back(item.payload);
  }
  std::vector<Digest> digests(payloads.size());
  compute_each_sha256(payloads, digests);
  auto digest = digests.begin();
  for (const auto& batch : batches) {
    for (BatchItem& item : batch->items) {
      item.fields.payload_digest = *digest++;
      item.transfer_digest = compute_transfer_digest(item.fields);
    }
  }
}

void set_tree_root(SignedBatch& batch) {
  const std::vector<Digest> leaves = compute_tree_leaves(batch);
  batch.tree_size = static_cast<uint32_t>(leaves.size());
  batch.root = compute_merkle_root(leaves);
}

void set_digests(std::span<const std::shared_ptr<SignedBatch>> batches) {
  set_transfer_digests(batches);
  for (const auto& batch : batches) {
    set_tree_root(*batch);
    batch->signature_commitment =
        compute_signature_commitment(batch->public_key, batch->tree_size, batch->root, batch->signature);
  }
}

// Like the nonce of an Ed25519 signature, the seed is a secret function of the key and the content.
SaltSeed derive_salt_seed(const SigningKey& key, const SignedBatch& batch) {
  Bytes digests;
  digests.reserve(batch.items.size() * sizeof(Digest));
  for (const BatchItem& item : batch.items) ByteWriter(digests).write_fields(item.transfer_digest);
  const Digest digest = compute_sha256({to_byte_view(salt_seed_tag), key.get_seed(), digests});
  return ByteReader(digest).read_value<SaltSeed>();
}

Digest derive_salt(const SignedBatch& batch, const SaltSeed& salt_seed, uint32_t offset) {
  FixedBuffer<64> buffer;
  BasicByteWriter writer(buffer);
  writer.write_fields(batch.check_time ? conditional_salt_tag : salt_tag, salt_seed, offset);
  if (batch.check_time) writer.write_fields(*batch.check_time, batch.items[offset].condition.is_checked);
  return compute_sha256({buffer.get_view()});
}

// What follows the transfers in a batch.
struct BatchTrailer {
  FormatVersion version = initial_format_version;
  std::optional<SaltSeed> salt_seed;  // Without it, the seed is derived from the content.
  Bytes conditions;
};

// A random seed also distinguishes two callers' batches of the same transfers, so only one is the original.
SaltSeed generate_salt_seed() {
  SaltSeed seed{};
  fill_random_bytes(seed);
  return seed;
}

// Returns the offset of the public key.
size_t write_unsigned_header(Bytes& encoded, std::string_view member) {
  validate_party_name("member", member);
  ByteWriter writer(encoded);
  writer.write_fields(uint8_t{initial_format_version}, member);
  const size_t key_offset = encoded.size();
  writer.write_fields(PublicKey{}, Signature{}, uint32_t{0});
  return key_offset;
}

SharedBatch sign_encoded_batch(Bytes encoded, size_t key_offset, uint32_t transfer_count,
                               std::string_view origin, const SigningKey& key, const BatchTrailer& trailer) {
  const size_t salt_offset = encoded.size();
  encoded.front() = trailer.version;
  if (trailer.version >= salted_format_version) ByteWriter(encoded).write_fields(SaltSeed{});
  ByteWriter(encoded).write_raw(trailer.conditions);
  const auto buffer = std::make_shared<Bytes>(std::move(encoded));
  const auto write_header = [&](const Signature& signature) {
    std::ranges::copy(encode_fields(key.get_public_key(), signature, transfer_count), &(*buffer)[key_offset]);
  };
  // The salt seed and the signature depend on the digests, so they are filled in after decoding.
  write_header({});
  const auto batch = decode_batch(SharedBytes(buffer, *buffer));
  set_transfer_digests({&batch, 1});
  if (batch->salt_seed) {
    batch->salt_seed = trailer.salt_seed ? *trailer.salt_seed : derive_salt_seed(key, *batch);
    std::ranges::copy(*batch->salt_seed, &(*buffer)[salt_offset]);
  }
  set_tree_root(*batch);
  batch->signature =
      key.sign_message(encode_batch_statement(origin, batch->member, batch->tree_size, batch->root));
  write_header(batch->signature);
  batch->signature_commitment =
      compute_signature_commitment(batch->public_key, batch->tree_size, batch->root, batch->signature);
  return batch;
}

}  // namespace

void validate_transfer(const Transfer& transfer) {
  validate_text_field("reference", transfer.reference, max_reference_bytes);
  validate_text_field("debtor_account", transfer.debtor_account, max_account_name_bytes);
  validate_currency_code(transfer.currency);
  get_operation_definition(transfer.operation).validate_request(transfer);
  if (transfer.amount_minor > max_amount_minor) {
    throw_error(ErrorCode::invalid_argument, "amount_minor {} exceeds {}", transfer.amount_minor,
                max_amount_minor);
  }
  if (transfer.created_at > max_timestamp) {
    throw_error(ErrorCode::invalid_argument, "created_at {} is after the year 9999", transfer.created_at);
  }
  if (transfer.payload.size() > max_payload_bytes) {
    throw_error(ErrorCode::invalid_argument, "payload has {} bytes, the limit is {}", transfer.payload.size(),
                max_payload_bytes);
  }
}

void validate_transfer(const Transfer& transfer, const TransferCondition& condition) {
  validate_transfer(transfer);
  validate_item_condition(transfer.operation, condition);
}

Digest compute_transfer_digest(const TransferFields& fields) {
  FixedBuffer<max_encoded_fields_bytes> buffer;
  BasicByteWriter(buffer).write_fields(transfer_tag, fields);
  return hash_leaf(buffer.get_view());
}

uint64_t get_content_tag(const Digest& transfer_digest) {
  constexpr size_t tag_offset = 16;
  return ByteReader(ByteView(transfer_digest).subspan(tag_offset)).read_value<uint64_t>();
}

std::vector<Digest> compute_tree_leaves(const SignedBatch& batch) {
  std::vector<Digest> leaves;
  leaves.reserve(2 * batch.items.size());
  for (uint32_t offset = 0; offset < batch.items.size(); ++offset) {
    leaves.push_back(batch.items[offset].transfer_digest);
    if (const auto proof = build_condition_proof(batch, offset)) {
      leaves.push_back(proof->compute_salt());
    } else if (batch.salt_seed) {
      leaves.push_back(derive_salt(batch, *batch.salt_seed, offset));
    }
  }
  return leaves;
}

Digest ConditionProof::compute_salt() const {
  FixedBuffer<64 + max_condition_bytes> buffer;
  BasicByteWriter(buffer).write_fields(condition_proof_tag, *this);
  return compute_sha256({buffer.get_view()});
}

std::optional<ConditionProof> build_condition_proof(const SignedBatch& batch, size_t offset) {
  if (!batch.has_conditions || !batch.salt_seed) return std::nullopt;
  const Digest digest = derive_salt(batch, *batch.salt_seed, static_cast<uint32_t>(offset));
  return ConditionProof{ByteReader(digest).read_value<SaltSeed>(), batch.stream,
                        batch.items[offset].condition};
}

Bytes encode_batch_statement(std::string_view origin, std::string_view member, uint32_t tree_size,
                             const Digest& root) {
  FixedBuffer<max_encoded_fields_bytes> buffer;
  BasicByteWriter(buffer).write_fields(batch_tag, origin, member, tree_size, root);
  return to_bytes(buffer.get_view());
}

Digest compute_signature_commitment(const PublicKey& public_key, uint32_t tree_size, const Digest& root,
                                    const Signature& signature) {
  FixedBuffer<max_encoded_fields_bytes> buffer;
  BasicByteWriter(buffer).write_fields(signature_tag, public_key, tree_size, root, signature);
  return compute_sha256({buffer.get_view()});
}

BatchBuilder::BatchBuilder(std::string_view member, size_t reserved_bytes) {
  constexpr size_t header_and_trailer_bytes = 384;
  encoded_.reserve(header_and_trailer_bytes + reserved_bytes);
  key_offset_ = write_unsigned_header(encoded_, member);
}

void BatchBuilder::add_transfer(const Transfer& transfer, const TransferCondition& condition) {
  validate_transfer_condition(condition);
  ByteWriter(encoded_).write_fields(transfer);
  ByteWriter(encoded_conditions_).write_fields(condition);
  has_conditions_ |= condition.is_checked;
  ++transfer_count_;
}

void BatchBuilder::remove_transfers(
    const std::function<bool(const Transfer&, const TransferCondition&)>& should_remove) {
  const size_t header_bytes = key_offset_ + sizeof(PublicKey) + sizeof(Signature) + sizeof(uint32_t);
  const BatchBuilder original = std::move(*this);
  encoded_.assign(original.encoded_.data(), original.encoded_.data() + header_bytes);
  encoded_conditions_.clear();
  has_conditions_ = false;
  transfer_count_ = 0;
  ByteReader transfers(ByteView(original.encoded_).subspan(header_bytes));
  ByteReader conditions{ByteView(original.encoded_conditions_)};
  for (uint32_t offset = 0; offset < original.transfer_count_; ++offset) {
    const auto transfer = transfers.read_value<Transfer>();
    const auto condition = conditions.read_value<TransferCondition>();
    if (!should_remove(transfer, condition)) add_transfer(transfer, condition);
  }
}

SharedBatch BatchBuilder::sign_batch(std::string_view origin, const SigningKey& key,
                                     FormatVersion format_version,
                                     const std::optional<StreamPosition>& stream,
                                     const std::optional<SaltSeed>& salt_seed) && {
  BatchTrailer trailer{std::clamp(format_version, initial_format_version, salted_format_version),
                       salt_seed ? *salt_seed : generate_salt_seed()};
  if (format_version >= format_version_4) {
    trailer.version = format_version_4;
    trailer.conditions = encode_fields(stream);
    ByteWriter(trailer.conditions).write_raw(encoded_conditions_);
  } else if (has_conditions_) {
    throw_error(ErrorCode::invalid_argument,
                "a checked transfer needs format version {}, but the ledger has {}", format_version_4,
                format_version);
  }
  return sign_encoded_batch(std::move(encoded_), key_offset_, transfer_count_, origin, key, trailer);
}

SharedBatch BatchBuilder::sign_batch(std::string_view origin, const SigningKey& key,
                                     const BatchCondition& condition) && {
  LEMARK_CHECK(!has_conditions_, "a batch of version 3 cannot have a TransferCondition");
  BatchTrailer trailer{guarded_format_version, generate_salt_seed(), encode_fields(condition.check_time)};
  for (const bool is_checked : condition.is_checked) ByteWriter(trailer.conditions).write_fields(is_checked);
  return sign_encoded_batch(std::move(encoded_), key_offset_, transfer_count_, origin, key, trailer);
}

SharedBatch sign_batch(std::string_view origin, std::string_view member, const SigningKey& key,
                       std::span<const Transfer> transfers, FormatVersion format_version) {
  Bytes encoded;
  const size_t key_offset = write_unsigned_header(encoded, member);
  for (const Transfer& transfer : transfers) {
    validate_transfer(transfer);
    ByteWriter(encoded).write_fields(transfer);
  }
  // The proof of a single transfer has no hashes that a salt could protect.
  const bool has_salt = format_version >= salted_format_version && transfers.size() > 1;
  BatchTrailer trailer{has_salt ? salted_format_version : initial_format_version};
  if (key.is_external()) trailer.salt_seed = generate_salt_seed();
  return sign_encoded_batch(std::move(encoded), key_offset, static_cast<uint32_t>(transfers.size()), origin,
                            key, trailer);
}

SharedBatch parse_batch(SharedBytes encoded) {
  const auto batch = decode_batch(std::move(encoded));
  set_digests({&batch, 1});
  return batch;
}

std::vector<SharedBatch> parse_batch_list(const SharedBytes& content) {
  std::vector<std::shared_ptr<SignedBatch>> batches;
  ByteReader reader(content);
  while (!reader.get_remaining().empty()) batches.push_back(decode_batch(reader.read_value<SharedBytes>()));
  set_digests(batches);
  return {std::make_move_iterator(batches.begin()), std::make_move_iterator(batches.end())};
}

}  // namespace lemark
