#pragma once

#include "client/reader.h"

namespace lemark {

// A gateway refreshes the configuration before each payment file, and one read each would limit it to a
// member's quota of reads. So reads start at a minimum interval, and the calls that arrive meanwhile share
// the next one, which starts after them and so is linearizable for each.
class ConfigurationRefresher {
 public:
  using ConfigurationCallback = Callback<std::shared_ptr<const Configuration>>;

  ConfigurationRefresher(Connections& connections, Reader& reader)
      : connections_(connections), reader_(reader) {}

  // Thread-safe.
  void refresh_configuration(ConfigurationCallback callback);

 private:
  void start_read();

  Connections& connections_;
  Reader& reader_;
  std::mutex mutex_;  // Guards the next two.
  std::vector<ConfigurationCallback> waiting_callbacks_;
  TimePoint next_start_time_;
};

}  // namespace lemark
