//! Line charts as inline SVG.

use sablewire_scenario::{Scenario, files::values::format_variant};

const WIDTH: f64 = 540.0;
const HEIGHT: f64 = 230.0;
const LEFT: f64 = 52.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 24.0;
const BOTTOM: f64 = HEIGHT - 28.0;

/// A time in milliseconds and a non-negative value.
pub(crate) type Point = (u64, f64);

pub(crate) struct Series {
    pub label: &'static str,
    pub color_index: usize,
    pub points: Vec<Point>,
}

pub(crate) struct Chart {
    pub title: &'static str,
    pub series: Vec<Series>,
}

impl Chart {
    /// Returns a `figure` element, with the scenario's phases behind the lines and its faults below the time axis.
    pub fn render_figure(&self, scenario: &Scenario, duration_ms: u64) -> String {
        let duration_ms = duration_ms.max(1) as f64;
        let max_value = self.series.iter().flat_map(|series| &series.points).fold(1.0, |max, point| point.1.max(max));
        let value_step = choose_axis_step(max_value);
        let value_step_count = (max_value / value_step).ceil();
        let to_x = |time_ms: u64| LEFT + (RIGHT - LEFT) * (time_ms as f64 / duration_ms).min(1.0);
        let to_y = |value: f64| BOTTOM - (BOTTOM - TOP) * value / (value_step * value_step_count);

        let mut svg = String::new();
        for (name, range) in scenario.list_phase_ranges() {
            let (name, x, width) = (format_variant(name), to_x(range.start), to_x(range.end) - to_x(range.start));
            svg += &format!(r#"<rect class="phase {name}" x="{x:.1}" width="{width:.1}" y="0" height="{BOTTOM}"/>"#);
            if width > 8.5 * name.len() as f64 {
                svg += &render_text(x + width / 2.0, 14.0, "middle", &name);
            }
        }
        for value in (0..=value_step_count as u32).map(|index| f64::from(index) * value_step) {
            svg += &format!(r#"<path class="grid" d="M{LEFT} {:.1}H{RIGHT}"/>"#, to_y(value));
            svg += &render_text(LEFT - 6.0, to_y(value) + 4.0, "end", &format_axis_value(value));
        }
        for time_ms in (0..=duration_ms as u64).step_by(choose_axis_step(duration_ms).ceil() as usize) {
            svg += &render_text(to_x(time_ms), HEIGHT - 8.0, "middle", &format!("{} s", time_ms as f64 / 1000.0));
        }
        for fault in &scenario.faults {
            let (start, end) = (to_x(fault.time_ms), to_x(fault.compute_end_ms()) + 1.0);
            svg += &format!(r#"<path class="fault" d="M{start:.1} {}H{end:.1}"/>"#, BOTTOM + 5.0);
        }
        let mut legend = String::new();
        for Series { label, color_index, points } in &self.series {
            // The repeated first point makes a series of one point visible.
            let points = points.first().into_iter().chain(points);
            let points: Vec<_> =
                points.map(|&(time_ms, value)| format!("{:.1},{:.1}", to_x(time_ms), to_y(value))).collect();
            svg += &format!(r#"<polyline class="series-{color_index}" points="{}"/>"#, points.join(" "));
            legend += &format!(r#"<span class="key series-{color_index}">{label}</span>"#);
        }
        if !scenario.faults.is_empty() {
            legend += r#"<span class="key fault">fault</span>"#;
        }
        let title = self.title;
        format!(
            "<figure><figcaption>{title}</figcaption>\
             <svg viewBox=\"0 0 {WIDTH} {HEIGHT}\" role=\"img\" aria-label=\"{title}\">{svg}</svg>{legend}</figure>\n"
        )
    }
}

fn render_text(x: f64, y: f64, anchor: &str, text: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#)
}

/// Returns 1, 2 or 5 times a power of ten, such that at most 6 steps reach `max_value`.
fn choose_axis_step(max_value: f64) -> f64 {
    let min_step = max_value / 6.0;
    let magnitude = 10f64.powi(min_step.log10().floor() as i32);
    magnitude * [1.0, 2.0, 5.0].into_iter().find(|factor| factor * magnitude >= min_step).unwrap_or(10.0)
}

fn format_axis_value(value: f64) -> String {
    let prefixes = [(1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")];
    let (divisor, suffix) = prefixes.into_iter().find(|(divisor, _)| value >= *divisor).unwrap_or((1.0, ""));
    format!("{}{suffix}", (value / divisor * 100.0).round() / 100.0)
}
