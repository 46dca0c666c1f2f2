#pragma once

#include <optional>
#include <string_view>

#include "common/types.h"

namespace lemark {

// A hypervisor can make a virtual machine's processors wait while it runs other tenants. This is a moving
// average of that stolen time, as a fraction of the time for which the processors had work.
class StealMeter {
 public:
  // `stat_text` is the start of /proc/stat at `time`. Text in another format is ignored.
  void add_sample(std::string_view stat_text, Duration time);
  // Empty until the samples span a second.
  std::optional<double> get_fraction() const;

 private:
  struct Sample {
    Duration time{};
    uint64_t stolen_ticks = 0;
    uint64_t busy_ticks = 0;
  };

  std::optional<Sample> last_sample_;
  // Sums over the samples, which decay with their age.
  double seconds_ = 0;
  double stolen_ticks_ = 0;
  double busy_ticks_ = 0;
};

}  // namespace lemark
