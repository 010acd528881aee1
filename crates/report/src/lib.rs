//! The report of a run: `report.json`, `report.html` and the terminal summary.

mod availability;
mod bar_chart;
mod chart;
mod denied_revenue;
mod format;
mod histogram;
mod html;
mod report;
mod series;
mod statistics;
mod summary;
pub mod timing;

use std::path::Path;

pub use availability::{Availability, FaultScores, FaultSeries, Outage, RouteScores, Score, find_healthy_rows};
pub use bar_chart::{Bar, render_bar_chart};
pub use format::{Table, format_integer, format_mebibytes, format_percentage, format_table};
pub use html::{render_document, render_table, render_target};
pub use report::{Condition, MainFigure, PeriodReport, Report, ResourceReport, Revenue};
use sablewire_audit::{Rows, RunRecords, write_run_with_rows};
use sablewire_scenario::{
    FileError, Scenario,
    files::{
        json::{JsonFile, write_json},
        write_text,
    },
};
pub use statistics::{Group, GroupStatistics, Latency, get_percentile, is_immediate};
pub use summary::format_comparison;

const REPORT_FILE_NAME: &str = "report.json";

impl Report {
    /// Reads the report that [`write_output_directory`] wrote.
    pub fn read(output_directory: &Path) -> Result<Self, FileError> {
        JsonFile::read(&output_directory.join(REPORT_FILE_NAME))?.parse()
    }
}

/// Writes the records into `output_directory`, audits them, and writes `report.json` and `report.html`.
pub fn write_output_directory(
    output_directory: &Path,
    scenario: &Scenario,
    records: &RunRecords,
) -> Result<Report, FileError> {
    write_output_with_rows(output_directory, scenario, records, Rows::from_records(scenario, records))
}

/// Like [`write_output_directory`], wherever the rows are.
pub fn write_output_with_rows(
    output_directory: &Path,
    scenario: &Scenario,
    records: &RunRecords,
    rows: Rows,
) -> Result<Report, FileError> {
    write_run_with_rows(output_directory, scenario, records, rows)?;
    let report = Report::build_with_rows(scenario, records, rows);
    write_json(&output_directory.join(REPORT_FILE_NAME), &report)?;
    let page = html::render_page(&report, scenario, records, rows);
    write_text(&output_directory.join("report.html"), &page)?;
    Ok(report)
}
