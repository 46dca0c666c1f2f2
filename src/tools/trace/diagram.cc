#include "tools/trace/diagram.h"

#include <map>

#include "model/event_text.h"
#include "payments/text_output.h"

namespace lemark {
namespace {

constexpr size_t column_width = 190;
constexpr size_t row_height = 22;
constexpr size_t margin = 40;

constexpr std::string_view page_head = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><title>Lemark trace violation</title><style>
body { font: 15px system-ui, sans-serif; margin: 2em; color: #1b1f24; }
pre { background: #f4f5f7; padding: 1em; overflow-x: auto; font-size: 12px; }
svg text { font: 12px system-ui, sans-serif; paint-order: stroke; stroke: white; stroke-width: 3px; }
svg .replica { font-weight: bold; font-size: 15px; text-anchor: middle; }
svg.names { display: block; position: sticky; top: 0; background: white; }
.timeline { stroke: #c5cad1; }
.message { stroke: #5b87b8; marker-end: url(#arrow); }
.follower { fill: #6b7480; } .candidate { fill: #d18b00; } .leader { fill: #1a7f37; }
.missing { stroke-dasharray: 4; }
.illegal { fill: #cf222e; font-weight: bold; }
</style></head><body>
<svg width="0" height="0"><marker id="arrow" viewBox="0 0 8 8" refX="13" refY="4" markerWidth="8"
markerHeight="8" orient="auto"><path d="M0 0L8 4L0 8z" fill="#5b87b8"/></marker></svg>
)";

constexpr std::string_view legend = R"(<p>Time runs downward, and an arrow is a message. Each step shows the
term and the last index after it; point at it for the whole event. Followers are grey, candidates amber,
leaders green, and the charged replica's step is red. If only a receiver recorded that step, it is at the top.</p>
)";

struct Point {
  size_t x = 0;
  size_t y = 0;
};

class DiagramLayout {
 public:
  // `steps` holds each replica's steps in order.
  DiagramLayout(const std::vector<ReplicaStep>& steps, ReplicaId charged_replica) {
    if (charged_replica != no_replica) columns_[charged_replica] = 0;
    std::map<ReplicaId, uint64_t> last_times;
    std::vector<uint64_t> times;
    std::map<uint64_t, size_t> rows;
    for (const ReplicaStep& step : steps) {
      // A restart resets the Lamport time, but the step stays below its predecessors.
      uint64_t& time = last_times[step.replica];
      time = std::max(time + 1, step.record.event.stamp.lamport_time);
      times.push_back(time);
      rows[time] = 0;
      columns_[step.replica] = 0;
    }
    // The charged replica has the first column, which is visible without scrolling.
    if (charged_replica != no_replica)
      columns_[charged_replica] = std::exchange(size_.x, size_.x + column_width);
    for (auto& [replica, x] : columns_) {
      if (replica != charged_replica) x = std::exchange(size_.x, size_.x + column_width);
    }
    for (auto& [time, y] : rows) y = size_.y += row_height;
    for (size_t index = 0; index < steps.size(); ++index) {
      const ReplicaId replica = steps[index].replica;
      const Stamp& stamp = steps[index].record.event.stamp;
      points_[{replica, stamp.incarnation, stamp.sequence}] = {columns_[replica], rows[times[index]]};
    }
  }

  std::optional<Point> find_point(ReplicaId replica, const Stamp& stamp) const {
    const auto entry = points_.find({replica, stamp.incarnation, stamp.sequence});
    return entry == points_.end() ? std::nullopt : std::optional(entry->second);
  }
  const std::map<ReplicaId, size_t>& get_columns() const { return columns_; }
  Point get_size() const { return {size_.x, size_.y + margin}; }

 private:
  std::map<ReplicaId, size_t> columns_;
  std::map<std::tuple<ReplicaId, uint64_t, uint64_t>, Point> points_;
  Point size_{margin, margin};
};

std::string escape_html(std::string_view text) {
  std::string html;
  append_xml_text(html, text);
  return html;
}

std::string format_line(std::string_view style, Point start, Point end) {
  return fmt::format("<line class=\"{}\" x1=\"{}\" y1=\"{}\" x2=\"{}\" y2=\"{}\"/>\n", style, start.x,
                     start.y, end.x, end.y);
}

std::string format_marker(std::string_view style, std::string_view title, std::string_view label,
                          Point point) {
  return fmt::format(
      "<g class=\"{}\"><title>{}</title><circle cx=\"{}\" cy=\"{}\" r=\"{}\"/>"
      "<text x=\"{}\" y=\"{}\">{}</text></g>\n",
      style, escape_html(title), point.x, point.y, style == "illegal" ? 7 : 4, point.x + 10, point.y + 4,
      label);
}

std::string format_node(const TraceEvent& event, Point point, bool is_illegal) {
  return format_marker(
      is_illegal ? "illegal" : format_role(event.state.role), format_event(event),
      fmt::format("{} ({}.{})", format_step_name(event.step), event.state.term, event.state.last_index),
      point);
}

// `steps` ends with the violation's own. Returns their end if the charged replica has not recorded its step.
std::vector<ReplicaStep>::const_iterator find_charged_step(const Violation& violation,
                                                           const std::vector<ReplicaStep>& steps) {
  if (violation.charged_replica == violation.replica) return steps.end() - 1;
  const Cause& cause = steps.back().record.event.cause;
  return std::ranges::find_if(steps, [&](const ReplicaStep& step) {
    const Stamp& stamp = step.record.event.stamp;
    return step.replica == violation.charged_replica && step.replica == cause.sender &&
           stamp.incarnation == cause.stamp.incarnation && stamp.sequence == cause.stamp.sequence;
  });
}

// Precedes the report, which starts with the step of the replica that has received the message.
std::string format_sender_summary(const Violation& violation, const std::vector<ReplicaStep>& steps) {
  if (violation.charged_replica == violation.replica || violation.charged_replica == no_replica) return "";
  const auto step = find_charged_step(violation, steps);
  return fmt::format(
      "<p>r{} sent a message that its trace does not explain. Its step:</p>\n<pre>{}</pre>\n"
      "<p>r{} received that message:</p>\n",
      violation.charged_replica,
      step == steps.end() ? "not recorded, or no longer retained"
                          : escape_html(format_event(step->record.event)),
      violation.replica);
}

std::string format_svg(const Violation& violation, const std::vector<ReplicaStep>& steps) {
  const DiagramLayout layout(steps, violation.charged_replica);
  const Point size = layout.get_size();
  std::string svg = fmt::format("<svg class=\"names\" width=\"{}\" height=\"{}\">\n", size.x, margin);
  for (const auto& [replica, x] : layout.get_columns())
    svg += fmt::format("<text class=\"replica\" x=\"{}\" y=\"{}\">r{}</text>\n", x, margin - 10, replica);
  svg += fmt::format("</svg><svg width=\"{}\" height=\"{}\" role=\"img\">\n", size.x, size.y);
  for (const auto& [replica, x] : layout.get_columns()) {
    const bool has_step = std::ranges::count(steps, replica, &ReplicaStep::replica) > 0;
    svg += format_line(has_step ? "timeline" : "timeline missing", {x, 0}, {x, size.y});
  }
  const ReplicaId charged_replica = violation.charged_replica;
  const TraceEvent& last_event = steps.back().record.event;
  std::string nodes;
  const auto illegal_step = find_charged_step(violation, steps);
  if (illegal_step == steps.end() && charged_replica != no_replica) {
    const Point point{layout.get_columns().at(charged_replica), margin + 4};
    svg += format_line("message missing", point, *layout.find_point(violation.replica, last_event.stamp));
    nodes =
        format_marker("illegal", "Its trace does not account for this message", "unexplained message", point);
  }
  for (const ReplicaStep& step : steps) {
    const TraceEvent& event = step.record.event;
    const Point point = *layout.find_point(step.replica, event.stamp);
    if (const auto source = layout.find_point(event.cause.sender, event.cause.stamp)) {
      svg += format_line("message", *source, point);
    }
    nodes += format_node(event, point, &step == std::to_address(illegal_step));
  }
  return svg + nodes + "</svg>\n";
}

}  // namespace

std::string format_diagram(const std::vector<Violation>& violations) {
  std::string page(page_head);
  for (const Violation& violation : violations) {
    const std::string replica_name =
        violation.is_unattributed() ? "no replica" : fmt::format("r{}", violation.charged_replica);
    std::vector<ReplicaStep> steps = violation.preceding_steps;
    if (violation.record) steps.push_back({violation.replica, *violation.record});
    page += fmt::format("<section><h1>Violation charged to {}</h1>\n{}<pre>{}</pre>\n", replica_name,
                        violation.record ? format_sender_summary(violation, steps) : "",
                        escape_html(format_violation(violation)));
    if (violation.record) page += std::string(legend) + format_svg(violation, steps);
    page += "</section>\n";
  }
  return page + "</body></html>\n";
}

}  // namespace lemark
