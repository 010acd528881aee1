//! The self-contained `report.html`.

use sablewire_audit::{Rows, RunRecords, Verdict};
use sablewire_scenario::{Scenario, files::values::format_variant};

use crate::{
    Report,
    bar_chart::{Bar, render_bar_chart},
    chart::Chart,
    format::*,
    series,
    timing::{LatencyParts, Shares, Timing},
};

/// The hosts, senders and faults that the page lists. `report.json` has all of them.
const MAX_RANKED_ROW_COUNT: usize = 32;

pub(crate) fn render_page(report: &Report, scenario: &Scenario, records: &RunRecords, rows: Rows) -> String {
    let duration_ms = report.total.duration_ms;
    let render_charts =
        |charts: Vec<Chart>| charts.iter().map(|chart| chart.render_figure(scenario, duration_ms)).collect::<String>();
    let mut sections = vec![("Verdicts", render_verdicts(report)), ("Figures", render_figures(report))];
    if let Some(timing) = &report.timing {
        let charts = render_charts(series::build_timing_charts(&records.samples.profile, duration_ms));
        sections.push(("Where the time went", render_timing(timing, &charts)));
    }
    if let Some(availability) = report.availability.as_ref().filter(|availability| !availability.faults.is_empty()) {
        let html = format!(
            "<p>A payment has a healthy route if one avoids every node that is down within 1 s of its start. \
             The worst faults come first.</p>\n<div class=\"charts\">{}</div>\n{}",
            render_charts(series::build_availability_charts(availability, duration_ms)),
            render_table("Faults", &availability.build_table(MAX_RANKED_ROW_COUNT)),
        );
        sections.push(("Faults", html));
    }
    let charts = render_charts(series::build_charts(scenario, records, rows));
    sections.push(("Time series", format!("<div class=\"charts\">\n{charts}</div>\n")));
    let payments = format!(
        "<p>Rates and latencies are over the rows that their receiver settles. Latency is net of holds. Victims and \
         unendorsed payments are subsets of the honest class.</p>\n{}<h3>Fees and resources</h3>\n{}\
         <h3>Failure reasons</h3>\n{}",
        render_table("Payments", &report.build_class_table()),
        render_table("Fees and resources", &build_period_table(report)),
        render_table("Failure reasons", &build_failure_table(report)),
    );
    sections.push(("Payments", payments));
    render_document(&report.format_title(), &report.describe_run(), sections)
}

/// Returns a self-contained page. Each section has a heading and its HTML.
pub fn render_document(title: &str, description: &str, sections: Vec<(&str, String)>) -> String {
    let (mut links, mut body) = (String::new(), String::new());
    for (heading, html) in sections {
        let id = heading.to_lowercase().replace(' ', "-");
        links += &format!("<a href=\"#{id}\">{heading}</a>\n");
        body += &format!("<section id=\"{id}\">\n<h2>{heading}</h2>\n{html}</section>\n");
    }
    let (title, description) = (escape_html(title), escape_html(description));
    format!(
        "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n\
         <meta http-equiv=\"Content-Security-Policy\" content=\"default-src 'none'; style-src 'unsafe-inline'\">\n\
         <title>Sablewire: {title}</title>\n<style>\n{}</style>\n<main>\n<h1>{title}</h1>\n<p>{description}</p>\n\
         <nav aria-label=\"Sections\">\n{links}</nav>\n{body}</main>\n</html>\n",
        include_str!("report.css"),
    )
}

/// `is_met` is `None` for a verdict that was not measured. `text` is HTML.
fn render_verdict(is_met: Option<bool>, verdict: &str, text: &str) -> String {
    let class = is_met.map_or("", |is_met| if is_met { "pass" } else { "fail" });
    format!("<li><span class=\"{class}\">{verdict}</span><div>{text}</div></li>\n")
}

/// Returns an item for a list of the class `verdicts`.
pub fn render_target(is_met: bool, text: &str) -> String {
    render_verdict(Some(is_met), if is_met { "met" } else { "missed" }, &escape_html(text))
}

fn render_verdicts(report: &Report) -> String {
    let mut html = String::new();
    html.extend(report.list_warnings().map(|warning| format!("<p class=\"fail\">{}</p>\n", escape_html(&warning))));
    let mut targets = String::new();
    if let Some(figure) = &report.main_figure {
        let (class, validity) =
            if figure.is_valid { ("pass", "The run counts.") } else { ("fail", "The run does not count.") };
        html += &format!(
            "<p class=\"headline\"><span class=\"{class}\">{validity}</span> <b>{}</b> honest payments settled per \
             second under attack.</p>\n",
            format_rate(figure.honest_settled_per_second),
        );
        for condition in &figure.conditions {
            targets += &render_target(condition.is_met, &format!("{}: {}", condition.requirement, condition.measured));
        }
    }
    if let Some((is_met, text)) = report.availability.as_ref().and_then(|availability| availability.describe_verdict())
    {
        targets += &render_target(is_met, &text);
    }
    if !targets.is_empty() {
        html += &format!("<ul class=\"verdicts\">\n{targets}</ul>\n");
    }
    html += "<h3>Promises</h3>\n<ul class=\"verdicts\">\n";
    for promise in &report.audit.promises {
        let is_met = (promise.verdict != Verdict::NotMeasured).then_some(promise.verdict == Verdict::Held);
        let details = [promise.evidence.clone()].into_iter().chain(promise.describe_violations());
        let details: Vec<_> = details.map(|text| escape_html(&text)).collect();
        let state = if is_met == Some(false) { " open" } else { "" };
        let text = format!(
            "<details{state}><summary>{}. {}</summary><p>{}</p></details>",
            promise.number,
            promise.title,
            details.join("<br>")
        );
        html += &render_verdict(is_met, &promise.verdict.to_string(), &text);
    }
    html + "</ul>\n"
}

fn render_figures(report: &Report) -> String {
    let mut html = String::from("<dl>");
    for (label, value) in report.list_figures() {
        html += &format!("<div><dt>{label}</dt><dd>{value}</dd></div>\n");
    }
    html += "</dl>\n";
    if let Some(timing) = &report.timing {
        html += &format!("<h3>Limits</h3>\n{}", render_table("Limits", &timing.build_limit_table()));
    }
    html
}

fn render_timing(timing: &Timing, charts: &str) -> String {
    let build_share_bar = |label, shares: Shares| Bar { label, values: shares.to_array().into() };
    let stage_bars = timing.stages.iter().map(|stage| {
        let label = format!("{}, {:.1} s", format_variant(stage.stage), stage.duration_ms as f64 / 1e3);
        build_share_bar(label, stage.shares)
    });
    let host_bars =
        timing.hosts.iter().take(MAX_RANKED_ROW_COUNT).map(|host| build_share_bar(host.name.clone(), host.shares));
    let latencies = [("typical", timing.latency.typical), ("slowest 1%", timing.latency.slowest)];
    let latency_bars = latencies.into_iter().filter_map(|(label, parts)| {
        let values = parts?.to_array();
        Some(Bar { label: format!("{label}, {:.0} ms", values.iter().sum::<f64>()), values: values.into() })
    });
    let stage = format_variant(timing.main_stage);
    [
        format!("<p>Set-up: {}.</p>\n<div class=\"charts\">\n", escape_html(&timing.setup)),
        render_bar_chart(&format!("Parts of the latency, {stage}"), &LatencyParts::LABELS, latency_bars),
        render_bar_chart("Use of the cores in each stage", &Shares::LABELS, stage_bars),
        format!("{charts}</div>\n<h3>Stages</h3>\n"),
        "<p>The times run from the stage's start until half, 90% and all of the hosts had finished their part. The run \
         queue is the mean number of threads that waited for each core.</p>\n"
            .into(),
        render_table("Stages", &timing.build_stage_table()),
        format!(
            "<h3>Payments, hops and processes</h3>\n<p>The nodes timed one in {} attempts. Restarts lost the steps of \
             {} of those.</p>\n<div class=\"tables\">\n",
            timing.latency.trace_interval, timing.latency.incomplete_trace_count
        ),
        render_table("Latency", &timing.build_latency_table()),
        render_table("Costs of a hop", &timing.build_hop_table()),
        render_table("Cores in use", &timing.build_core_table()),
        format!("</div>\n<h3>Slowest hosts, {stage}</h3>\n"),
        render_table("Slowest hosts", &timing.build_host_table(MAX_RANKED_ROW_COUNT)),
        render_bar_chart("Use of each host's cores", &Shares::LABELS, host_bars.filter(|_| timing.hosts.len() > 1)),
        format!("<h3>Slowest senders, {stage}</h3>\n"),
        render_table("Slowest senders", &timing.build_sender_table(MAX_RANKED_ROW_COUNT)),
    ]
    .concat()
}

fn build_period_table(report: &Report) -> Table {
    let header = [
        "Phase",
        "Duration s",
        "Target success fees msat",
        "Target upfront fees msat",
        "Attackers' fees msat",
        "CPU cores",
        "Node memory",
    ];
    let rows = report.list_periods().map(|(name, period)| {
        vec![
            name,
            format_rate(period.duration_ms as f64 / 1000.0),
            format_integer(period.target_revenue.success_fee_msat),
            format_integer(period.target_revenue.upfront_fee_msat),
            format_integer(period.attacker_fee_paid_msat),
            format_optional(period.mean_cpu_cores, |cores| format!("{cores:.2}")),
            format_mebibytes(period.peak_memory_bytes),
        ]
    });
    Table::new(&header, 1..header.len(), rows)
}

fn build_failure_table(report: &Report) -> Table {
    let rows = report.total.classes.iter().flat_map(|(group, statistics)| {
        let counts = statistics.failure_counts.iter();
        counts.map(move |(reason, &count)| vec![format_variant(group), reason.clone(), format_integer(count)])
    });
    Table::new(&["Class", "Reason", "Rows"], 2..3, rows)
}

/// A table that is wider than the screen scrolls by itself, also with the arrow keys, and keeps its first column.
pub fn render_table(label: &str, table: &Table) -> String {
    let mut html = format!("<div class=\"table\" role=\"group\" aria-label=\"{label}\" tabindex=\"0\"><table>\n");
    for (row_index, row) in table.rows.iter().enumerate() {
        html += "<tr>";
        for (column_index, cell) in row.iter().enumerate() {
            let (tag, scope) = match (row_index, column_index) {
                (0, _) => ("th", " scope=\"col\""),
                (_, 0) => ("th", " scope=\"row\""),
                _ => ("td", ""),
            };
            let class = if table.numeric_columns.contains(&column_index) { " class=\"number\"" } else { "" };
            html += &format!("<{tag}{scope}{class}>{}</{tag}>", escape_html(cell));
        }
        html += "</tr>\n";
    }
    html + "</table></div>\n"
}

pub fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}
