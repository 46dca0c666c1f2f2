#include "audit/saved_result.h"

#include "common/codec.h"
#include "common/file.h"
#include "common/text.h"
#include "receipt/line_reader.h"

namespace lemark {
namespace {

constexpr std::string_view result_header = "lemark/audit-result/v1";
constexpr size_t max_result_bytes = 4096;
constexpr std::string_view result_file_name = "result";
constexpr std::string_view state_directory_name = "state";

Bytes encode_result_statement(ByteView encoded_result) {
  return encode_fields(result_header, encoded_result);
}

}  // namespace

Digest compute_ledger_digest(const Configuration& genesis, bool is_drill) {
  const Digest digest = compute_configuration_digest(genesis);
  return is_drill ? compute_sha256({to_byte_view("lemark/drill/v1"), digest}) : digest;
}

void prepare_result_directory(const std::filesystem::path& directory) {
  get_posix_file_system().create_directories(std::filesystem::absolute(directory));
  for (const std::string& name : get_posix_file_system().list_directory(directory)) {
    // An interrupted save leaves a temporary file.
    if (name != state_directory_name && !name.starts_with(result_file_name)) {
      throw_error(ErrorCode::invalid_argument, "{} holds {}, so it is not the directory of an audit's result",
                  directory.string(), quote_text(name));
    }
  }
  const std::filesystem::path path = directory / result_file_name;
  if (exists(path) ? !strip_white_space(read_text_file(path, max_result_bytes)).starts_with(result_header)
                   : exists(directory / state_directory_name)) {
    throw_error(ErrorCode::invalid_argument, "{} is not empty, and holds no audit's result",
                directory.string());
  }
}

void save_audit_result(WorkerPool& pool, const std::filesystem::path& directory, const SavedResult& saved,
                       const SigningKey& key) {
  const std::filesystem::path state_directory = std::filesystem::absolute(directory / state_directory_name);
  if (saved.snapshot) copy_pieces(pool, *saved.snapshot, state_directory);
  const Bytes encoded = encode_fields(saved.result);
  replace_file(directory / result_file_name,
               fmt::format("{}\n{}\n{}\n", result_header, to_base64(encoded),
                           to_base64(key.sign_message(encode_result_statement(encoded)))));
  if (saved.snapshot)
    PieceStore(get_posix_file_system(), state_directory)
        .remove_other_pieces(saved.snapshot->list_all_pieces());
}

SavedResult load_audit_result(WorkerPool& pool, const std::filesystem::path& directory,
                              const Configuration& genesis, const PublicKey& signer) {
  const std::string text =
      normalize_text_file(read_text_file(directory / result_file_name, max_result_bytes));
  LineReader reader(text);
  reader.expect_line("result header", result_header);
  const Bytes encoded = parse_base64(reader.read_line("result"));
  const auto signature = to_byte_array<Signature>("signature", parse_base64(reader.read_line("signature")));
  if (!is_signature_valid(signer, encode_result_statement(encoded), signature))
    throw_error(ErrorCode::bad_signature, "the result was altered, or signed with another key");
  const auto result = decode_value<AuditResult>(encoded);
  const bool is_drill = result.genesis_digest == compute_ledger_digest(genesis, /*is_drill=*/true);
  if (is_drill && !genesis.expects_drill)
    throw_error(ErrorCode::permission_denied, "the result is from a recovery DRILL");
  if (result.genesis_digest != compute_ledger_digest(genesis, is_drill))
    throw_error(ErrorCode::invalid_argument, "the result is that of another ledger");
  if (!result.snapshot) return {result};
  auto snapshot =
      std::make_shared<StoredSnapshot>(open_snapshot(*result.snapshot, directory / state_directory_name));
  locate_pieces(pool, {directory / state_directory_name}, *snapshot);
  return {result, std::move(snapshot)};
}

}  // namespace lemark
