//! The self-contained `report.html`.

use sablewire_audit::Verdict;
use sablewire_scenario::Scenario;

use crate::{Report, chart::Chart, format::*};

pub(crate) fn render_page(report: &Report, scenario: &Scenario, charts: &[Chart]) -> String {
    let title = escape_html(&report.format_title());
    let mut body = format!("<h1>{title}</h1>\n<p>{}</p>\n", escape_html(&report.describe_run()));
    body.extend(report.list_warnings().map(|warning| format!("<p class=\"fail\">{}</p>\n", escape_html(&warning))));
    body += "<dl>";
    for (label, value) in report.list_figures() {
        body += &format!("<div><dt>{label}</dt><dd>{value}</dd></div>\n");
    }
    body += "</dl>\n<h2>Time series</h2>\n<div class=\"charts\">\n";
    body.extend(charts.iter().map(|chart| chart.render_figure(scenario, report.total.duration_ms)));
    body += "</div>\n";
    body += &render_promises(report);
    body += &render_main_figure(report);
    body += "<h2>Payments</h2>\n<p>Rates and latencies are over the rows that their receiver settles. Latency is net of \
             holds. Victims and unendorsed payments are subsets of the honest class.</p>\n";
    body += &render_table(&report.build_class_table(), 2);
    body += &format!("<h2>Fees and resources</h2>\n{}", render_table(&build_period_table(report), 1));
    body += &format!("<h2>Failure reasons</h2>\n{}", render_table(&build_failure_table(report), 2));
    format!(
        "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n\
         <meta http-equiv=\"Content-Security-Policy\" content=\"default-src 'none'; style-src 'unsafe-inline'\">\n\
         <title>Sablewire: {title}</title>\n<style>\n{}</style>\n<main>\n{body}</main>\n</html>\n",
        include_str!("report.css"),
    )
}

fn render_promises(report: &Report) -> String {
    let mut rows = String::new();
    for promise in &report.audit.promises {
        let class = match promise.verdict {
            Verdict::Held => "pass",
            Verdict::Violated | Verdict::Missed => "fail",
            Verdict::NotMeasured => "",
        };
        let details: Vec<_> = [promise.evidence.clone()]
            .into_iter()
            .chain(promise.describe_violations())
            .map(|text| escape_html(&text))
            .collect();
        let (number, title, verdict, details) = (promise.number, &promise.title, promise.verdict, details.join("<br>"));
        rows += &format!("<tr><td>{number}. {title}</td><td class=\"{class}\">{verdict}</td><td>{details}</td></tr>\n");
    }
    format!("<h2>Promises</h2>\n<table>\n<tr><th>Promise</th><th>Verdict</th><th>Evidence</th></tr>\n{rows}</table>\n")
}

fn render_main_figure(report: &Report) -> String {
    let Some(figure) = &report.main_figure else { return String::new() };
    let mut table = vec![["Condition", "Measured", "Met"].map(String::from).to_vec()];
    for condition in &figure.conditions {
        let answer = if condition.is_met { "yes" } else { "no" };
        table.push(vec![condition.requirement.clone(), condition.measured.clone(), answer.into()]);
    }
    let (class, validity) =
        if figure.is_valid { ("pass", "The run counts.") } else { ("fail", "The run does not count.") };
    format!(
        "<h2>Main figure</h2>\n<p><b>{}</b> honest payments settled per second under attack. \
         <span class=\"{class}\">{validity}</span></p>\n{}",
        format_rate(figure.honest_settled_per_second),
        render_table(&table, 1),
    )
}

fn build_period_table(report: &Report) -> Vec<Vec<String>> {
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
    [header.map(String::from).to_vec()].into_iter().chain(rows).collect()
}

fn build_failure_table(report: &Report) -> Vec<Vec<String>> {
    let mut table = vec![["Class", "Reason", "Rows"].map(String::from).to_vec()];
    for (group, statistics) in &report.total.classes {
        let class = sablewire_scenario::files::values::format_variant(group);
        let counts = statistics.failure_counts.iter();
        table.extend(counts.map(|(reason, &count)| vec![class.clone(), reason.clone(), format_integer(count)]));
    }
    table
}

/// The first row is the header. Columns from `text_column_count` on are numeric.
fn render_table(table: &[Vec<String>], text_column_count: usize) -> String {
    let mut html = String::from("<table>\n");
    for (row_index, row) in table.iter().enumerate() {
        let tag = if row_index == 0 { "th" } else { "td" };
        html += "<tr>";
        for (column_index, cell) in row.iter().enumerate() {
            let class = if column_index < text_column_count { "" } else { " class=\"number\"" };
            html += &format!("<{tag}{class}>{}</{tag}>", escape_html(cell));
        }
        html += "</tr>\n";
    }
    html + "</table>\n"
}

pub fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}
