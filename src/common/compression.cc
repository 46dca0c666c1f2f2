#include "common/compression.h"

#include <zstd.h>

#include "common/error.h"

namespace lemark {
namespace {

ZSTD_CCtx* get_compression_context() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  return context.get();
}

ZSTD_DCtx* get_decompression_context() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return context.get();
}

}  // namespace

SharedBytes compress_bytes(ByteView content, int level) {
  thread_local Bytes output;
  output.resize(std::max(output.size(), ZSTD_compressBound(content.size())));
  const size_t size = ZSTD_compressCCtx(get_compression_context(), output.data(), output.size(),
                                        content.data(), content.size(), level);
  LEMARK_CHECK(ZSTD_isError(size) == 0, "zstd: {}", ZSTD_getErrorName(size));
  return SharedBytes(to_bytes(ByteView(output).first(size)));
}

SharedBytes decompress_bytes(ByteView compressed, size_t max_bytes) {
  // The values that report an error or an unknown size also exceed the limit.
  const uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > max_bytes) {
    throw_error(ErrorCode::invalid_argument, "input is not a zstd frame of at most {} content bytes",
                max_bytes);
  }
  const auto buffer = std::make_shared_for_overwrite<uint8_t[]>(size);  // NOLINT(*-avoid-c-arrays)
  const size_t status = ZSTD_decompressDCtx(get_decompression_context(), buffer.get(), size,
                                            compressed.data(), compressed.size());
  if (ZSTD_isError(status) != 0) {
    throw_error(ErrorCode::invalid_argument, "cannot decompress input: {}", ZSTD_getErrorName(status));
  }
  return {buffer, ByteView(buffer.get(), status)};
}

size_t get_first_frame_size(ByteView compressed) {
  const size_t size = ZSTD_findFrameCompressedSize(compressed.data(), compressed.size());
  if (ZSTD_isError(size) != 0)
    throw_error(ErrorCode::invalid_argument, "input is not a zstd frame: {}", ZSTD_getErrorName(size));
  return size;
}

double estimate_random_fraction(ByteView content) {
  constexpr size_t target_sample_count = 512;
  // Text has none of the control characters from 0x0e to 0x1f, and UTF-8 has no byte from 0xfa to 0xfe.
  constexpr double non_text_probability = (18 + 5) / 256.0;
  size_t sample_count = 0;
  size_t non_text_count = 0;
  for (size_t offset = 0; offset < content.size(); offset += content.size() / target_sample_count | 1) {
    const uint8_t byte = content[offset];
    ++sample_count;
    non_text_count += (byte >= 0x0e && byte <= 0x1f) || (byte >= 0xfa && byte <= 0xfe) ? 1 : 0;
  }
  return static_cast<double>(non_text_count) / static_cast<double>(std::max<size_t>(sample_count, 1)) /
         non_text_probability;
}

}  // namespace lemark
