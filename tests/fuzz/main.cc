// The libFuzzer entry points. LEMARK_FUZZ_TARGET names the target. The first argument is the corpus
// directory, to which the seeds are added, or an input file to reproduce.

#include "fuzz/fuzz_target.h"
#include "io/checksum.h"

namespace lemark {

// Replaces the production checksum, because whoever edits a file can repair its checksums too.
uint64_t compute_checksum(ByteView /*data*/, uint64_t /*seed*/) { return 0; }

namespace fuzz {
namespace {

const FuzzTarget& get_target() {
  static const FuzzTarget selected_target = [] {
    const char* name = std::getenv("LEMARK_FUZZ_TARGET");
    for (const auto& targets : {list_wire_targets(), list_storage_targets(), list_credential_targets()}) {
      for (const FuzzTarget& target : targets) {
        if (name != nullptr && target.name == name) return target;
      }
    }
    throw_error(ErrorCode::invalid_argument, "LEMARK_FUZZ_TARGET does not name a target");
  }();
  return selected_target;
}

void write_seeds(const std::filesystem::path& corpus_directory) {
  const std::vector<Bytes> seeds = get_target().create_seeds();
  LEMARK_CHECK(!seeds.empty(), "target {} has no seed", get_target().name);
  for (size_t index = 0; index < seeds.size(); ++index) {
    // This throws if the target refuses a seed, which would leave most of its parser unreached.
    get_target().parse_input(SharedBytes(seeds[index]));
    get_posix_file_system()
        .open_file(corpus_directory / fmt::format("seed-{}", index), OpenMode::create_or_truncate)
        ->write_at(0, seeds[index]);
  }
}

}  // namespace
}  // namespace fuzz
}  // namespace lemark

// NOLINTBEGIN(readability-identifier-naming,readability-non-const-parameter): libFuzzer's interface.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  lemark::fuzz::get_samples();
  if (*argument_count > 1 && std::filesystem::is_directory((*arguments)[1])) {
    lemark::fuzz::write_seeds((*arguments)[1]);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto& target = lemark::fuzz::get_target();
  lemark::describe_failure([&] { target.parse_input(lemark::SharedBytes(lemark::to_bytes({data, size}))); });
  return 0;
}
// NOLINTEND(readability-identifier-naming,readability-non-const-parameter)
