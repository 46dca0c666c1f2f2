#include "tools/bench/latency_plot.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace lemark {
namespace {

// The plot area, in an image of 900 by 450 pixels.
constexpr double left_x = 70;
constexpr double right_x = 830;
constexpr double top_y = 50;
constexpr double bottom_y = 400;
constexpr int time_tick_count = 10;

struct Series {
  std::string_view label;
  double quantile;
  std::string_view color;
};
constexpr std::array<Series, 3> all_series = {
    {{"max", 1, "#d55e00"}, {"p99", 0.99, "#e69f00"}, {"p50", 0.5, "#0072b2"}}};

// A logarithmic axis from 1 ms to 10^decade_count ms.
double to_y(double latency_ms, int decade_count) {
  return bottom_y - (bottom_y - top_y) * std::log10(std::max(latency_ms, 1.0)) / decade_count;
}

double to_x(double fraction) { return left_x + (right_x - left_x) * fraction; }

std::string format_label(double x, double y, std::string_view anchor, std::string_view text,
                         std::string_view color = "black") {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}" fill="{}">{}</text>)"
                     "\n",
                     x, y, anchor, color, text);
}

std::string format_axes(double duration_seconds, int decade_count) {
  std::string svg = format_label(to_x(0.5), bottom_y + 40, "middle", "scheduled send time (s)");
  for (int decade = 0; decade <= decade_count; ++decade) {
    for (const int multiple : {1, 2, 5}) {
      if (decade == decade_count && multiple > 1) break;
      const double latency_ms = multiple * std::pow(10.0, decade);
      const double y = to_y(latency_ms, decade_count);
      svg += fmt::format(R"(<path d="M{} {:.1f}H{}" stroke="#ddd"/>)", left_x, y, right_x);
      svg += format_label(left_x - 8, y + 4, "end", fmt::format("{:g}", latency_ms));
    }
  }
  for (int tick = 0; tick <= time_tick_count; ++tick) {
    const double fraction = static_cast<double>(tick) / time_tick_count;
    svg += format_label(to_x(fraction), bottom_y + 20, "middle",
                        fmt::format("{:.3g}", fraction * duration_seconds));
  }
  return svg;
}

std::string format_series(const Measurements& measurements, const Series& series, int decade_count) {
  std::string points;
  for (size_t index = 0; index < Measurements::interval_count; ++index) {
    const Histogram& interval = measurements.intervals[index];
    if (interval.get_count() == 0) continue;
    points +=
        fmt::format("{:.1f},{:.1f} ", to_x((static_cast<double>(index) + 0.5) / Measurements::interval_count),
                    to_y(interval.get_quantile_ms(series.quantile), decade_count));
  }
  return fmt::format(R"(<polyline points="{}" fill="none" stroke="{}" stroke-width="1.5"/>)", points,
                     series.color);
}

}  // namespace

std::string format_latency_plot(const Measurements& measurements, double rate) {
  Histogram total;
  measurements.add_transfer_latencies(total);
  const int decade_count = static_cast<int>(std::ceil(std::log10(std::max(total.get_max_ms(), 10.0))));
  std::string svg =
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 450" font-family="sans-serif" font-size="13">)"
      R"(<rect width="900" height="450" fill="white"/>)";
  svg += format_label(to_x(0.5), top_y - 24, "middle",
                      fmt::format("Latency to a verified receipt (ms) at {:.0f} transfers/s", rate));
  svg += format_axes(std::chrono::duration<double>(measurements.duration).count(), decade_count);
  double legend_y = top_y;
  for (const Series& series : all_series) {
    svg += format_series(measurements, series, decade_count);
    legend_y += 20;
    svg += format_label(right_x + 12, legend_y, "start", series.label, series.color);
  }
  return svg + "</svg>\n";
}

}  // namespace lemark
