#include "tools/payments/sent_messages.h"

#include <sodium.h>
#include <sqlite3.h>

#include "common/codec.h"
#include "common/text.h"
#include "io/checksum.h"
#include "io/file_system.h"

namespace lemark {
namespace {

constexpr int lock_timeout_ms = 60'000;

// A run only appends chunks. They become rows of `transactions` when another run has the same MsgId.
constexpr const char* schema = R"(
  PRAGMA synchronous = NORMAL;
  BEGIN IMMEDIATE;
  CREATE TABLE IF NOT EXISTS chunks(message_key INTEGER, run_id INTEGER, records BLOB);
  CREATE INDEX IF NOT EXISTS chunks_by_message ON chunks(message_key, run_id);
  CREATE TABLE IF NOT EXISTS transactions(message_key INTEGER, transaction_key INTEGER, reference BLOB,
                                          run_id INTEGER, UNIQUE(message_key, transaction_key, reference));
  CREATE TABLE IF NOT EXISTS aliases(account BLOB, reference BLOB, original_reference BLOB,
                                     PRIMARY KEY(account, reference)) WITHOUT ROWID;
  COMMIT)";

void check_status(sqlite3* database, int status) {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return;
  throw_error(ErrorCode::io_failure, "the record of sent messages in the state directory: {}",
              sqlite3_errmsg(database));
}

void execute_sql(sqlite3* database, const char* sql) {
  check_status(database, sqlite3_exec(database, sql, nullptr, nullptr, nullptr));
}

class Statement {
 public:
  Statement(sqlite3* database, const char* sql) : database_(database) {
    sqlite3_stmt* statement = nullptr;
    check_status(database, sqlite3_prepare_v2(database, sql, -1, &statement, nullptr));
    statement_.reset(statement);
  }

  // Returns true if the result has a row.
  bool execute_with(const auto&... parameters) {
    sqlite3_reset(statement_.get());
    int position = 0;
    (bind_parameter(++position, parameters), ...);
    return read_next_row();
  }
  bool read_next_row() {
    const int status = sqlite3_step(statement_.get());
    check_status(database_, status);
    return status == SQLITE_ROW;
  }
  int64_t get_integer(int column) { return sqlite3_column_int64(statement_.get(), column); }
  ByteView get_bytes(int column) {
    return {static_cast<const uint8_t*>(sqlite3_column_blob(statement_.get(), column)),
            static_cast<size_t>(sqlite3_column_bytes(statement_.get(), column))};
  }

 private:
  void bind_parameter(int position, int64_t value) { sqlite3_bind_int64(statement_.get(), position, value); }
  void bind_parameter(int position, ByteView value) {
    sqlite3_bind_blob64(statement_.get(), position, value.data(), value.size(), SQLITE_STATIC);
  }

  sqlite3* database_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_{nullptr, sqlite3_finalize};
};

int64_t compute_key(const auto&... fields) {
  uint64_t key = 0;
  ((key = compute_checksum(to_byte_view(fields), key)), ...);
  return static_cast<int64_t>(key);
}

int64_t compute_transaction_key(const PaymentInstruction& instruction) {
  const MessageIdentifiers& identifiers = instruction.identifiers;
  const TransferRequest& transfer = instruction.transfer;
  return compute_key(
      identifiers.transaction_id.empty() ? identifiers.instruction_id : identifiers.transaction_id,
      identifiers.end_to_end_id, transfer.creditor_account, transfer.currency,
      std::to_string(transfer.amount_minor));
}

}  // namespace

SentMessages::Run::Run(ReferenceClaims& claims) : claims_(claims) { randombytes_buf(&id_, sizeof id_); }

SentMessages::SentMessages(const std::function<std::filesystem::path()>& get_state_directory,
                           const Configuration& genesis) {
  try {
    const std::filesystem::path directory = get_state_directory();
    get_posix_file_system().create_directories(directory);
    open_database(directory / (to_hex(compute_configuration_digest(genesis)) + ".messages-v1"));
  } catch (const Error& error) {
    fmt::print(stderr, "warning: a later command cannot recognise these messages under another UETR: {}\n",
               error.what());
    open_database("");
  }
}

void SentMessages::open_database(const std::string& path) {
  sqlite3* database = nullptr;
  const int status = sqlite3_open(path.c_str(), &database);
  database_ = {database, sqlite3_close};
  check_status(database, status);
  sqlite3_busy_timeout(database, lock_timeout_ms);
  // This fails without waiting if another process makes the same change, which then applies to both.
  sqlite3_exec(database, "PRAGMA journal_mode = WAL", nullptr, nullptr, nullptr);
  execute_sql(database, schema);
}

void SentMessages::record_instructions(Run& run, std::span<PaymentInstruction> instructions) {
  if (instructions.empty() || instructions.front().identifiers.message_name.empty()) return;
  const std::lock_guard lock(mutex_);
  execute_sql(database_.get(), "BEGIN IMMEDIATE");
  try {
    for (auto first = instructions.begin(); first != instructions.end();) {
      const auto end = std::find_if(first, instructions.end(), [&](const PaymentInstruction& instruction) {
        return instruction.identifiers.message_id != first->identifiers.message_id;
      });
      if (!first->identifiers.message_id.empty()) record_message(run, {first, end});
      first = end;
    }
    execute_sql(database_.get(), "COMMIT");
  } catch (const Error&) {
    sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

void SentMessages::record_answer(const PaymentInstruction& instruction, const InstructionAnswer& answer) {
  if (!answer.is_replay || instruction.identifiers.message_name.empty()) return;
  const TransferRequest& transfer = instruction.transfer;
  const std::string_view original_reference = answer.receipt.value().get_transfer().fields.reference;
  if (original_reference == transfer.reference) return;
  const std::lock_guard lock(mutex_);
  Statement(database_.get(), "INSERT OR REPLACE INTO aliases VALUES(?, ?, ?)")
      .execute_with(to_byte_view(transfer.debtor_account), to_byte_view(transfer.reference),
                    to_byte_view(original_reference));
}

void SentMessages::index_chunks(const Run& run, int64_t message_key) {
  // Unlike `!=`, two ranges do not scan the chunks of `run`.
  Statement chunks(
      database_.get(),
      "SELECT rowid, run_id, records FROM chunks WHERE message_key = ?1 AND run_id < ?2 UNION ALL "
      "SELECT rowid, run_id, records FROM chunks WHERE message_key = ?1 AND run_id > ?2");
  while (chunks.execute_with(message_key, run.id_)) {
    Statement insertion(database_.get(), "INSERT OR IGNORE INTO transactions VALUES(?, ?, ?, ?)");
    for (ByteReader reader(chunks.get_bytes(2)); !reader.get_remaining().empty();) {
      const auto transaction_key = reader.read_value<int64_t>();
      insertion.execute_with(message_key, transaction_key,
                             to_byte_view(reader.read_value<std::string_view>()), chunks.get_integer(1));
    }
    Statement(database_.get(), "DELETE FROM chunks WHERE rowid = ?").execute_with(chunks.get_integer(0));
  }
}

void SentMessages::record_message(Run& run, std::span<PaymentInstruction> instructions) {
  const int64_t message_key =
      compute_key(instructions.front().transfer.debtor_account, instructions.front().identifiers.message_id);
  index_chunks(run, message_key);
  const bool is_known = Statement(database_.get(), "SELECT 1 FROM transactions WHERE message_key = ?")
                            .execute_with(message_key);
  Statement records_from(
      database_.get(),
      "SELECT reference FROM transactions WHERE message_key = ? AND transaction_key = ? AND "
      "reference >= ? AND run_id != ? ORDER BY reference");
  Statement aliases(database_.get(),
                    "SELECT original_reference FROM aliases WHERE account = ? AND reference = ?");
  const auto resolve_alias = [&](ByteView reference) {
    const ByteView account = to_byte_view(instructions.front().transfer.debtor_account);
    return std::string(
        to_string_view(aliases.execute_with(account, reference) ? aliases.get_bytes(0) : reference));
  };
  Bytes records;
  for (PaymentInstruction& instruction : instructions) {
    const int64_t key = compute_transaction_key(instruction);
    const std::string& reference = instruction.transfer.reference;
    const auto claim_original = [&](ByteView recorded_reference) {
      std::string original = resolve_alias(recorded_reference);
      if (original == reference || !run.claims_.claim_reference(instruction, original)) return false;
      instruction.earlier_reference = std::move(original);
      return true;
    };
    if (claim_original(to_byte_view(reference))) {
      ByteWriter(records).write_fields(key, instruction.earlier_reference);
      continue;
    }
    if (is_known && records_from.execute_with(message_key, key, to_byte_view(reference), run.id_) &&
        to_string_view(records_from.get_bytes(0)) == reference) {
      continue;
    }
    // An integer precedes every blob.
    bool has_row = is_known && records_from.execute_with(message_key, key, int64_t{0}, run.id_);
    while (has_row && !claim_original(records_from.get_bytes(0))) has_row = records_from.read_next_row();
    if (!has_row) ByteWriter(records).write_fields(key, reference);
  }
  if (records.empty()) return;
  Statement(database_.get(), "INSERT INTO chunks VALUES(?, ?, ?)")
      .execute_with(message_key, run.id_, ByteView(records));
}

}  // namespace lemark
