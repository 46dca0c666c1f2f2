#include "receipt/checkpoint.h"

#include "common/codec.h"
#include "common/text.h"
#include "crypto/known_keys.h"
#include "receipt/line_reader.h"

namespace lemark {
namespace {

constexpr std::string_view signature_line_prefix = "\u2014 ";
constexpr size_t max_signature_line_count = 100;

const ReplicaRecord& get_signer(const Configuration& configuration, ReplicaId id) {
  const ReplicaRecord* replica = configuration.find_replica(id);
  if (replica == nullptr) {
    throw_error(ErrorCode::bad_signature, "signer r{} is not in configuration {}", id, configuration.number);
  }
  return *replica;
}

// Reads the checkpoint text and the empty line after it.
Checkpoint read_checkpoint(std::string_view origin, LineReader& reader) {
  const std::string_view note_origin = reader.read_line("origin");
  const uint64_t tree_size = parse_decimal("tree size", reader.read_line("tree size"));
  if (tree_size == 0) throw_error(ErrorCode::invalid_argument, "tree size is 0");
  Checkpoint checkpoint;
  checkpoint.id.index = tree_size - 1;
  checkpoint.root = to_byte_array<Digest>("root", parse_base64(reader.read_line("root")));
  checkpoint.id.term = Term(parse_decimal("term", reader.read_line("term", "term ")));
  checkpoint.configuration_number = parse_decimal("config", reader.read_line("config", "config "));
  reader.expect_line("separator", "");
  if (note_origin != origin) {
    throw_error(ErrorCode::invalid_argument, "it is from another ledger: its origin is {}, expected {}",
                quote_text(note_origin), quote_text(origin));
  }
  return checkpoint;
}

// Returns nothing if the line's key is not a replica's.
std::optional<ReplicaSignature> parse_signature_line(const Configuration& configuration,
                                                     std::string_view line) {
  const size_t name_end = line.find(' ');
  if (name_end == std::string_view::npos) {
    throw_error(ErrorCode::invalid_argument, "signature line {} is not a key name and a signature",
                quote_text(line));
  }
  const Bytes encoded = parse_base64(line.substr(name_end + 1));
  ByteReader reader(encoded);
  const auto key_id = reader.read_value<KeyId>();
  for (const ReplicaRecord& replica : configuration.replicas) {
    if (replica.key_name == line.substr(0, name_end) && compute_key_id(replica) == key_id) {
      return ReplicaSignature{replica.id, to_byte_array<Signature>("signature", reader.get_remaining())};
    }
  }
  return std::nullopt;
}

}  // namespace

std::string format_checkpoint_text(std::string_view origin, const Checkpoint& checkpoint) {
  return fmt::format("{}\n{}\n{}\nterm {}\nconfig {}\n", origin, checkpoint.get_tree_size(),
                     to_base64(checkpoint.root), checkpoint.id.term, checkpoint.configuration_number);
}

ReplicaSet verify_replica_signatures(const Configuration& configuration, ByteView message,
                                     const std::vector<ReplicaSignature>& signatures) {
  ReplicaSet signers = 0;
  std::vector<SignatureCheck> checks;
  for (const auto& [id, signature] : signatures) {
    if (contains_replica(signers, id)) throw_error(ErrorCode::bad_signature, "signer r{} is repeated", id);
    checks.push_back({&get_signer(configuration, id).public_key, message, &signature});
    signers |= to_replica_set(id);
  }
  check_signatures(checks);
  for (size_t index = 0; index < checks.size(); ++index) {
    if (!checks[index].is_valid) {
      throw_error(ErrorCode::bad_signature, "the signature of r{} does not verify",
                  signatures[index].replica);
    }
  }
  return signers;
}

ReplicaSet verify_commit_certificate(const Configuration& configuration,
                                     const CommitCertificate& certificate) {
  if (certificate.checkpoint.configuration_number != configuration.number) {
    throw_error(ErrorCode::bad_signature, "certificate names configuration {}, expected {}",
                certificate.checkpoint.configuration_number, configuration.number);
  }
  const std::string text = format_checkpoint_text(configuration.origin, certificate.checkpoint);
  const ReplicaSet signers =
      verify_replica_signatures(configuration, to_byte_view(text), certificate.signatures);
  const ReplicaSet voters = configuration.get_voters();
  if (!contains_majority(signers, voters)) {
    throw_error(ErrorCode::bad_signature,
                "certificate has co-signatures from {} of {} voters, a majority is {}{}",
                std::popcount(signers & voters), std::popcount(voters), std::popcount(voters) / 2 + 1,
                signers == 0 ? "; it may be from another ledger with the same origin" : "");
  }
  return signers;
}

std::string format_signed_note(const Configuration& configuration, const CommitCertificate& certificate) {
  std::string note = format_checkpoint_text(configuration.origin, certificate.checkpoint) + "\n";
  for (const auto& [id, signature] : certificate.signatures) {
    const ReplicaRecord& replica = get_signer(configuration, id);
    note += fmt::format("{}{} {}\n", signature_line_prefix, replica.key_name,
                        to_base64(encode_fields(compute_key_id(replica), signature)));
  }
  return note;
}

Checkpoint parse_note_checkpoint(std::string_view origin, std::string_view note) {
  LineReader reader(note);
  return read_checkpoint(origin, reader);
}

std::vector<ReplicaSignature> parse_note_signatures(const Configuration& configuration,
                                                    std::string_view note) {
  LineReader reader(note);
  const std::string signed_text =
      format_checkpoint_text(configuration.origin, read_checkpoint(configuration.origin, reader));
  std::vector<ReplicaSignature> signatures;
  ReplicaSet signers = 0;
  for (size_t line_count = 1; !reader.get_remaining().empty(); ++line_count) {
    if (line_count > max_signature_line_count) {
      throw_error(ErrorCode::invalid_argument, "note has more than {} signature lines",
                  max_signature_line_count);
    }
    const auto signature =
        parse_signature_line(configuration, reader.read_line("signature", signature_line_prefix));
    if (!signature) continue;
    if (contains_replica(signers, signature->replica)) {
      verify_replica_signatures(configuration, to_byte_view(signed_text), {*signature});
    } else {
      signers |= to_replica_set(signature->replica);
      signatures.push_back(*signature);
    }
  }
  return signatures;
}

}  // namespace lemark
