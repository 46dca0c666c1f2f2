// Frame: u8 version, the fields of FrameContent, and from version 2 the salt key.
// From version 4, the clock readings, the skip attestation and the scheduled entries follow.
// From version 3, the list of submission IDs follows unless it is empty.
// Batches: zstd frames that state their content sizes, in version 1 only one. The content is each batch with
// a u32 length. Results: per transfer, a tag byte (disposition in bits 0-2, outcome in bits 3-6, bit 7 set if
// the detail is not 0), both sequence numbers as varints, and a nonzero detail as a zigzag varint.
// A disposition above 7 has 7 in bits 0-2, and its excess in bits 3-6.

#include "wire/frame.h"

#include "common/compression.h"
#include "common/varint.h"
#include "receipt/batch_signatures.h"
#include "wire/block.h"

namespace lemark {
namespace {

constexpr int text_compression_level = 1;
// This level omits the entropy coding of literals, which saves under 1% if most of them are random.
constexpr int binary_compression_level = -1;
constexpr double max_text_random_fraction = 0.35;
// An encoded transfer has more than 16 bytes.
constexpr size_t max_frame_transfer_count = max_frame_batch_bytes / 16;
// Keeps the index arithmetic on a forged header from overflowing.
constexpr LogIndex max_first_index = LogIndex{1} << 62;

constexpr size_t typical_result_bytes = 7;
constexpr size_t min_result_bytes = 3;
constexpr unsigned outcome_shift = 3;
constexpr unsigned disposition_mask = 0x07;
constexpr unsigned outcome_mask = 0x0f;
static_assert(static_cast<unsigned>(max_outcome) <= outcome_mask);
constexpr unsigned detail_flag = 0x80;

void validate_header(const FrameHeader& header) {
  if (header.first_index == 0 || header.first_index > max_first_index || header.entry_count == 0) {
    throw_error(ErrorCode::invalid_argument, "frame has first_index {} and entry_count {}",
                header.first_index, header.entry_count);
  }
  if (header.previous_term > header.term) {
    throw_error(ErrorCode::invalid_argument, "frame previous_term {} exceeds term {}", header.previous_term,
                header.term);
  }
}

void validate_entries(const FrameContent& content) {
  const FrameHeader& header = content.header;
  for (const ControlEntry& entry : content.control_entries) {
    if (entry.kind < EntryKind::term_start || entry.kind > EntryKind::key_import) {
      throw_error(ErrorCode::invalid_argument, "control entry has kind {}", static_cast<int>(entry.kind));
    }
  }
  if (!content.scheduled_entries.empty() && !content.proposal)
    throw_error(ErrorCode::invalid_argument, "frame has scheduled entries, but no checkpoint");
  if (content.time_report != TimeReport() && !content.proposal)
    throw_error(ErrorCode::invalid_argument, "frame has a time report, but no checkpoint");
  const size_t min_entry_count = content.count_unrequested_entries();
  if (header.entry_count < min_entry_count || header.entry_count > min_entry_count + content.results.size()) {
    throw_error(ErrorCode::invalid_argument,
                "frame entry_count {} disagrees with {} non-transfer entries and {} result bytes",
                header.entry_count, min_entry_count, content.results.size());
  }
  if (content.proposal && content.proposal->checkpoint.id != header.get_last_id()) {
    throw_error(ErrorCode::invalid_argument, "frame ends at {}, but its proposal names {}",
                format_transaction_id(header.get_last_id()),
                format_transaction_id(content.proposal->checkpoint.id));
  }
}

SharedFrame decode_frame(SharedBytes encoded) {
  auto frame = std::make_shared<Frame>();
  frame->encoded = std::move(encoded);
  ByteReader reader(frame->encoded);
  frame->version = reader.read_value<uint8_t>();
  if (frame->version < initial_format_version || frame->version > max_format_version) {
    throw_error(ErrorCode::invalid_argument, "frame version is {}, expected {} to {}", frame->version,
                initial_format_version, max_format_version);
  }
  reader.read_fields(static_cast<FrameContent&>(*frame));
  if (frame->version >= salted_format_version) reader.read_fields(frame->salt_key.emplace());
  if (frame->version >= format_version_4)
    reader.read_fields(frame->clock_readings, frame->skip_attestation, frame->scheduled_entries);
  if (frame->version >= format_version_5) reader.read_fields(frame->time_report);
  if (frame->clock_readings.size() > max_replica_count) {
    throw_error(ErrorCode::invalid_argument, "frame has {} clock readings, expected at most {}",
                frame->clock_readings.size(), max_replica_count);
  }
  if (frame->version >= guarded_format_version && !reader.get_remaining().empty()) {
    reader.read_fields(frame->submission_ids);
    if (const size_t count = frame->submission_ids.size(); count == 0 || count > frame->results.size()) {
      throw_error(ErrorCode::invalid_argument, "frame has {} submission IDs and {} result bytes", count,
                  frame->results.size());
    }
  }
  reader.expect_end();
  return frame;
}

TransferResult read_result(ByteReader& reader) {
  const auto tag = reader.read_value<uint8_t>();
  TransferResult transfer{static_cast<Disposition>(tag & disposition_mask),
                          {static_cast<Outcome>((tag >> outcome_shift) & outcome_mask)}};
  if ((tag & disposition_mask) == disposition_mask)
    transfer = {static_cast<Disposition>(disposition_mask + static_cast<unsigned>(transfer.result.outcome))};
  if (transfer.disposition > max_disposition || transfer.result.outcome > max_outcome) {
    throw_error(ErrorCode::invalid_argument, "unknown result tag {:#04x}", tag);
  }
  transfer.result.debtor_sequence = read_varint(reader);
  transfer.result.creditor_sequence = read_varint(reader);
  if ((tag & detail_flag) != 0) transfer.result.detail = decode_zigzag(read_varint(reader));
  return transfer;
}

}  // namespace

Bytes encode_clock_statement(std::string_view origin, const ClockStatement& statement) {
  return encode_fields(std::string_view("lemark/clock/v1"), origin, statement.term,
                       statement.configuration_number, statement.wall_time);
}

Bytes encode_unsigned_frame(const FrameContent& content) {
  constexpr size_t header_allowance_bytes = 1024;
  Bytes encoded;
  encoded.reserve(header_allowance_bytes + content.results.size() + content.batches.size() +
                  content.submission_ids.size() * sizeof(SubmissionId));
  ByteWriter(encoded).write_fields(static_cast<uint8_t>(content.get_version()), content);
  if (content.salt_key) ByteWriter(encoded).write_fields(*content.salt_key);
  if (content.version >= format_version_4)
    ByteWriter(encoded).write_fields(content.clock_readings, content.skip_attestation,
                                     content.scheduled_entries);
  if (content.version >= format_version_5) ByteWriter(encoded).write_fields(content.time_report);
  if (content.version >= guarded_format_version && !content.results.empty() &&
      !content.submission_ids.empty())
    ByteWriter(encoded).write_fields(content.submission_ids);
  return encoded;
}

// Decoding makes `results` and `batches` slices of the encoding, so the frame holds them once.
SharedFrame encode_frame(const FrameContent& content) {
  return decode_frame(SharedBytes(encode_unsigned_frame(content)));
}

SharedFrame insert_proposal(Bytes encoded, const FrameContent& content) {
  std::ranges::copy(encode_fields(static_cast<uint8_t>(content.get_version()), content.header,
                                  content.control_entries, content.proposal),
                    encoded.begin());
  return decode_frame(SharedBytes(std::move(encoded)));
}

SharedFrame parse_frame(SharedBytes encoded) {
  if (encoded.size() > max_frame_bytes) {
    throw_error(ErrorCode::invalid_argument, "frame size {} exceeds {} bytes", encoded.size(),
                max_frame_bytes);
  }
  SharedFrame frame = decode_frame(std::move(encoded));
  if (frame->encoded.size() > max_regular_frame_bytes &&
      std::ranges::count(frame->control_entries, EntryKind::configuration, &ControlEntry::kind) == 0) {
    throw_error(ErrorCode::invalid_argument, "frame size {} exceeds {} bytes", frame->encoded.size(),
                max_regular_frame_bytes);
  }
  validate_header(frame->header);
  validate_entries(*frame);
  return frame;
}

SharedBytes compress_batches(std::span<const SharedBatch> batches) {
  if (batches.empty()) return {};
  thread_local Bytes input;
  input.clear();
  for (const SharedBatch& batch : batches) ByteWriter(input).write_fields(batch->encoded);
  const bool is_text = estimate_random_fraction(input) <= max_text_random_fraction;
  return compress_bytes(input, is_text ? text_compression_level : binary_compression_level);
}

std::vector<SharedBatch> decompress_batches(const SharedBytes& compressed) {
  return read_blocks(compressed.get_view(), decompress_block);
}

std::vector<SharedBatch> verify_frame_batches(std::string_view origin, const Frame& frame,
                                              const ParallelLoop& run_loop) {
  std::vector<SharedBatch> batches = decompress_batches(frame.batches);
  verify_batch_signatures(origin, batches, run_loop);
  return batches;
}

bool needs_skip_attestation(const FrameContent& frame, std::span<const SharedBatch> batches) {
  size_t max_entry_count = frame.count_unrequested_entries();
  for (const SharedBatch& batch : batches) max_entry_count += batch->items.size();
  return frame.version >= format_version_4 && frame.header.entry_count < max_entry_count;
}

Bytes encode_skip_statement(std::string_view origin, const FrameContent& frame,
                            std::span<const SharedBatch> batches) {
  Bytes commitments;
  for (const SharedBatch& batch : batches) ByteWriter(commitments).write_fields(batch->signature_commitment);
  return encode_fields(std::string_view("lemark/skips/v1"), origin, frame.header, frame.get_clock_time(),
                       compute_sha256({frame.results.get_view()}), compute_sha256({commitments}));
}

bool check_skip_attestation(const FrameContent& frame, std::span<const SharedBatch> batches) {
  const bool is_needed = needs_skip_attestation(frame, batches);
  if (frame.skip_attestation.has_value() != is_needed) {
    throw_error(ErrorCode::bad_signature, "the frame at index {} {} an attestation of skipped transfers",
                frame.header.first_index, is_needed ? "lacks" : "skips nothing, but has");
  }
  return is_needed;
}

Bytes encode_results(std::span<const TransferResult> results) {
  Bytes encoded;
  encoded.reserve(results.size() * typical_result_bytes);
  for (const auto& [disposition, result] : results) {
    const auto code = static_cast<unsigned>(disposition);
    const unsigned outcome_bits =
        code < disposition_mask ? static_cast<unsigned>(result.outcome) : code - disposition_mask;
    encoded.push_back(std::min(code, disposition_mask) | outcome_bits << outcome_shift |
                      (result.detail != 0 ? detail_flag : 0));
    append_varint(result.debtor_sequence, encoded);
    append_varint(result.creditor_sequence, encoded);
    if (result.detail != 0) append_varint(encode_zigzag(result.detail), encoded);
  }
  return encoded;
}

std::vector<TransferResult> decode_results(ByteView encoded) {
  std::vector<TransferResult> results;
  results.reserve(std::min(encoded.size() / min_result_bytes, max_frame_transfer_count));
  ByteReader reader(encoded);
  while (!reader.get_remaining().empty()) {
    if (results.size() == max_frame_transfer_count) {
      throw_error(ErrorCode::invalid_argument, "frame has more than {} results", max_frame_transfer_count);
    }
    results.push_back(read_result(reader));
  }
  return results;
}

LeafList build_frame_leaves(const Frame& frame) {
  return build_frame_leaves(frame, decompress_batches(frame.batches));
}

LeafList build_frame_leaves(const FrameContent& frame, std::span<const SharedBatch> batches) {
  return build_frame_leaves(frame, batches, decode_results(frame.results.get_view()));
}

LeafList build_frame_leaves(const FrameContent& frame, std::span<const SharedBatch> batches,
                            std::span<const TransferResult> results) {
  const FrameHeader& header = frame.header;
  LeafList leaves;
  const size_t max_leaf_count = std::min<size_t>(header.entry_count, results.size() + 1);
  leaves.reserve(max_leaf_count, max_leaf_count * typical_leaf_bytes);
  const auto append_entry = [&](EntryKind kind, const auto& body) {
    leaves.append({kind, {header.term, header.first_index + leaves.size()}, header.ledger_time, body});
  };

  for (const ControlEntry& entry : frame.control_entries) {
    if (entry.kind == EntryKind::key_import) {
      append_entry(entry.kind, ByteView(compute_sha256({entry.body})));
    } else {
      append_entry(entry.kind, ByteView(entry.body));
    }
  }
  size_t transfer_count = 0;
  Bytes checkpoint_content;
  for (const SharedBatch& batch : batches) {
    if (frame.version >= format_version_4 && transfer_count < results.size() &&
        is_stream_advance(results[transfer_count])) {
      ByteWriter(checkpoint_content).write_fields(uint64_t{leaves.size()}, batch->signature_commitment);
    }
    for (const BatchItem& item : batch->items) {
      const size_t offset = transfer_count++;
      if (offset >= results.size() || results[offset].disposition != Disposition::appended) continue;
      const TransferBody body = make_transfer_body(*batch, item, results[offset].result, frame.salt_key,
                                                   frame.version, header.first_index + leaves.size());
      append_entry(get_entry_kind(body), body);
    }
  }
  for (const SharedBytes& entry : frame.scheduled_entries)
    append_entry(EntryKind::transfer, decode_value<TransferBody>(entry.get_view()));
  // Otherwise a host could pass the last transfers off as scheduled entries, and drop their batches.
  if (!frame.scheduled_entries.empty())
    ByteWriter(checkpoint_content).write_fields(uint64_t{frame.scheduled_entries.size()});
  // The root must cover everything that changes the state.
  if (frame.time_report != TimeReport()) {
    append_entry(EntryKind::checkpoint,
                 ByteView(encode_fields(compute_sha256({checkpoint_content}), frame.time_report)));
  } else if (!checkpoint_content.empty()) {
    if (!frame.proposal) {
      throw_error(ErrorCode::invalid_argument, "frame at index {} advances a stream, but has no checkpoint",
                  header.first_index);
    }
    append_entry(EntryKind::checkpoint, ByteView(compute_sha256({checkpoint_content})));
  } else if (frame.proposal) {
    append_entry(EntryKind::checkpoint, ByteView());
  }

  if (transfer_count != results.size() || leaves.size() != header.entry_count) {
    throw_error(ErrorCode::invalid_argument,
                "frame at index {} has {} results for {} transfers, and entry_count {} for {} entries",
                header.first_index, results.size(), transfer_count, header.entry_count, leaves.size());
  }
  return leaves;
}

}  // namespace lemark
