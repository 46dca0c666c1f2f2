#include "tools/export/commands.h"

#include "api/lost_entries.h"
#include "presentation/formats.h"
#include "tools/common/connect.h"
#include "tools/common/progress_line.h"
#include "tools/export/export_tables.h"
#include "tools/export/page_pipeline.h"

namespace lemark {
namespace {

using Clock = std::chrono::steady_clock;

// Each transaction costs the database a sync, and a dead row of export_state.
constexpr auto min_commit_interval = std::chrono::milliseconds(50);
constexpr auto reconnect_delay = std::chrono::seconds(1);
constexpr auto takeover_delay = std::chrono::seconds(2);

struct ExportOptions {
  ConnectionOptions connection;
  std::string url;
  std::string schema_name = "lemark";
  ExportContent content;
  LogIndex skipped_index = 0;
  bool stops_at_end = false;
  bool use_json = false;
};

// A member's key reads its own feed, and an auditor's reads all unless it names one.
std::string select_feed(Client& client, const std::string& member) {
  const auto configuration = client.refresh_configuration();
  const std::string& name = member.empty() ? client.get_name() : member;
  if (configuration->find_member(name) != nullptr) return name;
  if (!member.empty()) throw_error(ErrorCode::invalid_argument, "{} is not a member of the ledger", member);
  return std::string(all_members);
}

// Copies a feed to the tables, and starts again from their cursor after each interruption.
class Exporter {
 public:
  Exporter(const ExportOptions& options, Client& client) : options_(options), client_(client) {}

  // Returns only with --no-follow.
  void run_export() {
    for (std::string previous_failure;;) {
      try {
        if (run_session()) return;
      } catch (const Error& error) {
        if (is_lost_entries_error(error))
          throw_error(error.get_code(), "{}; --skip-through continues after them", error.what());
        const bool is_transient =
            error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::overloaded;
        // At the start, a mistyped address is more likely than an outage.
        if (!is_transient || !has_started_ || options_.stops_at_end) throw;
        if (std::exchange(previous_failure, error.what()) != error.what() || is_caught_up_)
          fmt::print(stderr, "warning: {}; retrying\n", error.what());
        is_caught_up_ = false;
        std::this_thread::sleep_for(reconnect_delay);
      }
    }
  }

 private:
  // Returns false if another exporter has moved the cursor.
  bool run_session() {
    PostgresConnection connection(options_.url);
    ExportContent content = options_.content;
    content.member = select_feed(client_, content.member);
    const TransferPage end = client_.read_transfers({.member = content.member, .cursor = std::nullopt});
    if (!options_.stops_at_end || !has_started_) end_index_ = end.cursor_codec.decode_cursor(end.next_cursor);
    if (options_.skipped_index >= end_index_ && options_.skipped_index > 0) {
      throw_error(ErrorCode::invalid_argument, "--skip-through {} is not before the ledger's last entry, {}",
                  options_.skipped_index, end_index_);
    }
    const auto history = client_.get_context().get_configurations();
    const CursorCodec codec(*history);
    ExportTables tables(connection, options_.schema_name, content, *history);
    has_started_ = true;
    const LogIndex first_index = codec.decode_cursor(tables.get_cursor());
    LogIndex last_index = std::max(first_index, options_.skipped_index);
    PagePipeline pipeline(client_, content, *history, codec.encode_index(last_index),
                          options_.stops_at_end ? std::optional(end_index_) : std::nullopt);
    ProgressLine progress;
    const auto start_time = Clock::now();
    while (!options_.stops_at_end || last_index < end_index_) {
      const std::vector<PageRows> pages = pipeline.take_pages();
      const auto commit_time = Clock::now();
      if (!tables.try_append_pages(pages)) {
        if (!options_.stops_at_end) stand_by(tables);
        return false;
      }
      for (const PageRows& page : pages) entry_count_ += page.entry_count;
      last_index = pages.back().last_index;
      if (last_index < end_index_) {
        const std::chrono::duration<double> duration = Clock::now() - start_time;
        progress.update_text(fmt::format("Exported through entry {} of {} ({}%), at {:.0f} entries/s",
                                         last_index, end_index_, 100 * last_index / end_index_,
                                         static_cast<double>(last_index - first_index) / duration.count()));
      } else if (!options_.stops_at_end) {
        if (!std::exchange(is_caught_up_, true)) fmt::print(stderr, "Following from entry {}\n", last_index);
        std::this_thread::sleep_until(commit_time + min_commit_interval);
      }
    }
    if (options_.use_json) {
      print_json(
          {{"entry_count", entry_count_}, {"last_index", last_index}, {"cursor", tables.get_cursor()}});
    } else {
      fmt::print("Exported {} entries. Schema {} is complete through entry {}\n", entry_count_,
                 options_.schema_name, last_index);
    }
    return true;
  }

  void stand_by(ExportTables& tables) {
    fmt::print(stderr, "Another exporter writes to schema {}; standing by\n", options_.schema_name);
    is_caught_up_ = false;
    while (tables.poll_cursor()) std::this_thread::sleep_for(takeover_delay);
  }

  const ExportOptions& options_;
  Client& client_;
  LogIndex end_index_ = 0;  // The commit index at the start of the session, or with --no-follow, of the run.
  uint64_t entry_count_ = 0;
  bool has_started_ = false;
  bool is_caught_up_ = false;
};

void run_export_command(const ExportOptions& options) {
  const ConnectionOptions& connection = options.connection;
  if (options.content.member.empty() && connection.party.empty() && connection.config_path.empty())
    throw_error(ErrorCode::invalid_argument, "--directory requires --member, or --as with an auditor's name");
  Exporter(options, *connect_client(connection, options.content.member)).run_export();
}

}  // namespace

void register_export_commands(CLI::App& app) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = *get_command_group(app, "export", "Keep a database up to date with the ledger")
                           .add_subcommand("postgres", "Copy each verified entry to PostgreSQL exactly once");
  add_connection_options(command, options->connection);
  command
      .add_option("--url", options->url, "A libpq connection string, such as postgresql://USER@HOST/DATABASE")
      ->required();
  command
      .add_option("--schema", options->schema_name, "The schema of the tables, which is created if absent")
      ->capture_default_str();
  command.add_option("--member", options->content.member,
                     "Whose entries to export (default: the key's owner, or for an auditor, everyone's)");
  command.add_flag("--payloads", options->content.includes_payloads, "Also fill the table `payloads`");
  command.add_flag("--receipts", options->content.includes_receipts, "Also fill the table `receipts`");
  command.add_option("--skip-through", options->skipped_index,
                     "Omit the entries through this index that the tables lack, such as a lost range");
  CLI::Option* no_follow =
      command.add_flag("--no-follow", options->stops_at_end, "Exit after the latest committed entry");
  command.add_flag("--json", options->use_json, "Print the summary as JSON")->needs(no_follow);
  command.callback([options] { run_export_command(*options); });
}

}  // namespace lemark
