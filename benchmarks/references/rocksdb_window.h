#pragma once

// The duplicate window in RocksDB, for comparison with RunTree. Each table is ingested as one sorted
// file, which bypasses the write-ahead log and the memtable, and all filters stay in memory.

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <filesystem>
#include <thread>

#include "common/error.h"
#include "ledger/reference_table.h"
#include "ledger/stored_references.h"

namespace lemark {

class RocksDbWindow final : public StoredReferences {
 public:
  explicit RocksDbWindow(std::filesystem::path directory) : directory_(std::move(directory)) {
    rocksdb::BlockBasedTableOptions table_options;
    table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
    options_.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
    options_.create_if_missing = true;
    options_.compression = rocksdb::kNoCompression;
    options_.compaction_style = rocksdb::kCompactionStyleUniversal;
    options_.level0_file_num_compaction_trigger = 12;
    reopen_window();
  }

  void reopen_window() {
    database_.reset();
    rocksdb::DB* database = nullptr;
    check_status(rocksdb::DB::Open(options_, directory_ / "rocksdb", &database));
    database_.reset(database);
  }

  void add_table(const ReferenceTable& table) {
    std::vector<ReferenceRecord> records(table.get_records().size());
    for (size_t position = 0; position < records.size(); ++position)
      records[position] = table.get_records()[position];
    std::ranges::sort(records, [](const auto& left, const auto& right) {
      return std::memcmp(&left.key, &right.key, sizeof(RecordKey)) < 0;
    });
    rocksdb::SstFileWriter writer({}, options_);
    check_status(writer.Open(directory_ / "table.sst"));
    for (const ReferenceRecord& record : records) {
      check_status(writer.Put(to_slice(record.key), {to_slice(record.content_tag).data(), value_bytes}));
    }
    check_status(writer.Finish());
    rocksdb::IngestExternalFileOptions ingest_options;
    ingest_options.move_files = true;
    check_status(database_->IngestExternalFile({directory_ / "table.sst"}, ingest_options));
    for (uint64_t pending = 1, running = 1; pending + running > 0;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      database_->GetIntProperty("rocksdb.compaction-pending", &pending);
      database_->GetIntProperty("rocksdb.num-running-compactions", &running);
    }
  }

  uint64_t get_memory_bytes() const {
    uint64_t byte_count = 0;
    database_->GetIntProperty("rocksdb.estimate-table-readers-mem", &byte_count);
    return byte_count;
  }

  std::vector<ReferenceRecord> find_records(std::span<const RecordKey> keys) const override {
    std::vector<rocksdb::Slice> slices;
    for (const RecordKey& key : keys) slices.push_back(to_slice(key));
    std::vector<rocksdb::PinnableSlice> values(keys.size());
    std::vector<rocksdb::Status> statuses(keys.size());
    database_->MultiGet({}, database_->DefaultColumnFamily(), keys.size(), slices.data(), values.data(),
                        statuses.data());
    std::vector<ReferenceRecord> records;
    for (size_t offset = 0; offset < keys.size(); ++offset) {
      if (statuses[offset].IsNotFound()) continue;
      check_status(statuses[offset]);
      records.push_back({keys[offset]});
      std::memcpy(&records.back().content_tag, values[offset].data(), value_bytes);
    }
    return records;
  }

 private:
  static constexpr size_t value_bytes = sizeof(ReferenceRecord) - sizeof(RecordKey);

  static rocksdb::Slice to_slice(const auto& value) {
    return {reinterpret_cast<const char*>(&value), sizeof value};
  }
  static void check_status(const rocksdb::Status& status) {
    LEMARK_CHECK(status.ok(), "{}", status.ToString());
  }

  std::filesystem::path directory_;
  rocksdb::Options options_;
  std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace lemark
