//! The results as terminal tables, `attacks.csv` and `attacks.html`.

use std::path::Path;

use sablewire_admission::PolicyKind;
use sablewire_report::{
    Bar, format_integer, format_percentage, format_table, render_bar_chart, render_document, render_table,
    render_target,
};
use sablewire_scenario::{
    FileError,
    files::{
        table::{escape_formula, write_table},
        values::escape_control_characters,
        write_text,
    },
};

use crate::{Measurement, Results, Row};

/// Victims are promised this part of their baseline success.
const PROMISED_RETENTION: f64 = 0.9;
#[rustfmt::skip]
const CSV_COLUMNS: [&str; 26] = [
    "case", "policy", "topology", "seed", "baseline_success", "victim_retention", "unendorsed_success", "swap_success",
    "group_success", "upfront_fee_share", "target_revenue_msat", "honest_revenue_msat", "attacker_cost_msat",
    "spent_budget", "budget_unit_msat", "group_success_fee_msat", "group_upfront_fee_msat",
    "control_group_upfront_fee_msat", "control_revenue_msat", "denied_revenue_msat", "strategy", "good_standing_retention",
    "newcomer_success", "long_swap_success", "honest_fee_ratio", "jam_cost_msat",
];

type Table = Vec<Vec<String>>;

impl Row {
    /// Returns the honest revenue that the attack took from the target node.
    pub fn compute_denied_revenue_msat(&self) -> i64 {
        self.control.honest_revenue_msat as i64 - self.measurement.honest_revenue_msat as i64
    }

    /// The group's success if the case has a group, and the victims' retention otherwise.
    fn get_headline_rate(&self) -> Option<f64> {
        self.measurement.group_success.or(self.measurement.victim_retention)
    }

    fn compute_group_upfront_share(&self) -> Option<f64> {
        let upfront_msat = self.measurement.group_upfront_fee_msat;
        let total_msat = upfront_msat + self.measurement.group_success_fee_msat;
        (total_msat > 0).then(|| upfront_msat as f64 / total_msat as f64)
    }

    fn get_budget(&self) -> f64 {
        self.case.strategy.map_or(0.0, |strategy| strategy.budget)
    }

    fn compute_relative_revenue(&self) -> f64 {
        self.measurement.target_revenue_msat as f64 / self.control.target_revenue_msat.max(1) as f64
    }

    fn compute_relative_cost(&self) -> f64 {
        self.measurement.attacker_cost_msat as f64 / self.measurement.budget_unit_msat as f64
    }
}

fn find_minimum(rows: &[Row], get_value: impl Fn(&Row) -> Option<f64>) -> Option<f64> {
    rows.iter().filter_map(get_value).reduce(f64::min)
}

fn compute_mean(rows: &[Row], get_value: impl Fn(&Row) -> Option<f64>) -> Option<f64> {
    let values: Vec<f64> = rows.iter().filter_map(get_value).collect();
    (!values.is_empty()).then(|| values.iter().sum::<f64>() / values.len() as f64)
}

fn split_by_policy(rows: &[Row]) -> impl Iterator<Item = &[Row]> {
    rows.chunk_by(|first, second| first.policy == second.policy)
}

impl Results {
    fn split_by_case(&self) -> impl Iterator<Item = &[Row]> {
        self.rows.chunk_by(|first, second| first.case.name == second.case.name)
    }

    fn list_policies(&self) -> impl Iterator<Item = PolicyKind> {
        PolicyKind::ALL.into_iter().filter(|&policy| self.rows.iter().any(|row| row.policy == policy))
    }

    /// Returns the jam with the least budget that pushes victims under 90%, and of those the most damaging.
    pub fn find_breaking_row(&self, policy: PolicyKind, graph_name: &str) -> Option<&Row> {
        let get_retention = |row: &Row| row.measurement.victim_retention.unwrap_or(1.0);
        let is_jam = |row: &Row| row.case.strategy.is_some_and(|strategy| !strategy.is_depletion());
        let rows = self.rows.iter().filter(|row| row.policy == policy && row.graph_name == graph_name);
        rows.filter(|row| is_jam(row) && get_retention(row) < PROMISED_RETENTION).min_by(|first, second| {
            let by_retention = get_retention(first).total_cmp(&get_retention(second));
            first.get_budget().total_cmp(&second.get_budget()).then(by_retention)
        })
    }

    fn build_headline_table(&self) -> Table {
        let policy_names = self.list_policies().map(|policy| policy.to_string());
        let mut table = vec![["case".to_owned()].into_iter().chain(policy_names).collect()];
        for rows in self.split_by_case() {
            let format_cell = |policy| {
                split_by_policy(rows).find(|rows| rows[0].policy == policy).map_or("-".to_owned(), |rows| {
                    let rates =
                        [find_minimum(rows, Row::get_headline_rate), compute_mean(rows, Row::get_headline_rate)];
                    rates.map(|rate| format!("{:>6}", format_percentage(rate))).join(" / ")
                })
            };
            table.push([rows[0].case.name.clone()].into_iter().chain(self.list_policies().map(format_cell)).collect());
        }
        table
    }

    fn build_good_standing_table(&self) -> Table {
        let mut table = vec![["case", "policy", "runs under 90%", "worst", "mean"].map(str::to_owned).into()];
        let get_retention = |row: &Row| row.case.strategy.and(row.measurement.good_standing_retention);
        for rows in self.split_by_case().flat_map(split_by_policy) {
            let miss_count = rows.iter().filter_map(get_retention).filter(|&rate| rate < PROMISED_RETENTION).count();
            if miss_count > 0 {
                table.push(vec![
                    rows[0].case.name.clone(),
                    rows[0].policy.to_string(),
                    format!("{miss_count} of {}", rows.len()),
                    format_percentage(find_minimum(rows, get_retention)),
                    format_percentage(compute_mean(rows, get_retention)),
                ]);
            }
        }
        if table.len() == 1 {
            table.push(vec!["none found".to_owned()]);
        }
        table
    }

    fn build_budget_table(&self) -> Table {
        let mut table =
            vec![["topology", "policy", "case", "budget", "fees paid", "victims"].map(str::to_owned).into()];
        let mut graph_names: Vec<_> = self.rows.iter().map(|row| &row.graph_name).collect();
        graph_names.sort_unstable();
        graph_names.dedup();
        let max_budget = self.rows.iter().map(Row::get_budget).fold(0.0, f64::max);
        for graph_name in graph_names {
            for policy in self.list_policies() {
                let mut cells = vec![escape_control_characters(graph_name), policy.to_string()];
                match self.find_breaking_row(policy, graph_name) {
                    None => cells.extend(["none found".to_owned(), format!("over {max_budget}x")]),
                    Some(row) => cells.extend([
                        format!("{}, seed {}", row.case.name, row.seed),
                        format!("{}x", row.get_budget()),
                        format!("{:.2}x", row.compute_relative_cost()),
                        format_percentage(row.measurement.victim_retention),
                    ]),
                }
                table.push(cells);
            }
        }
        table
    }

    fn build_cost_table(&self) -> Table {
        let header = "case,policy,jam cost msat,denied msat,newcomers,long swaps,honest fees,target revenue";
        let mut table = vec![header.split(',').map(str::to_owned).collect()];
        for rows in self.split_by_case().filter(|rows| rows[0].case.strategy.is_some()).flat_map(split_by_policy) {
            let format_mean = |get_msat: fn(&Row) -> f64| {
                format_integer(compute_mean(rows, |row| Some(get_msat(row))).unwrap_or_default() as i64)
            };
            let mut cells = vec![
                rows[0].case.name.clone(),
                rows[0].policy.to_string(),
                format_mean(|row| row.measurement.jam_cost_msat as f64),
                format_mean(|row| row.compute_denied_revenue_msat() as f64),
            ];
            let rates = [
                compute_mean(rows, |row| row.measurement.newcomer_success),
                compute_mean(rows, |row| row.measurement.long_swap_success),
                compute_mean(rows, |row| Some(row.measurement.honest_fee_ratio? / row.control.honest_fee_ratio?)),
                compute_mean(rows, |row| Some(row.compute_relative_revenue())),
            ];
            cells.extend(rates.map(format_percentage));
            table.push(cells);
        }
        table
    }

    fn build_detail_table(&self) -> Table {
        let header = "case,policy,worst baseline,worst victims,worst in good standing,mean unendorsed,mean swaps,\
                      worst target revenue,mean upfront share,worst upfront share of the group,\
                      least attacker cost,runs that cost less than they deny";
        let mut table = vec![header.split(',').map(str::to_owned).collect()];
        for rows in self.split_by_case().flat_map(split_by_policy) {
            let rates = [
                find_minimum(rows, |row| row.measurement.baseline_success),
                find_minimum(rows, |row| row.measurement.victim_retention),
                find_minimum(rows, |row| row.measurement.good_standing_retention),
                compute_mean(rows, |row| row.measurement.unendorsed_success),
                compute_mean(rows, |row| row.measurement.swap_success),
                find_minimum(rows, |row| Some(row.compute_relative_revenue())),
                compute_mean(rows, |row| Some(row.measurement.upfront_fee_share)),
                rows.iter().filter_map(Row::compute_group_upfront_share).reduce(f64::max),
            ];
            let cost = find_minimum(rows, |row| Some(row.compute_relative_cost())).unwrap_or_default();
            let is_underpriced = |row: &&Row| row.measurement.attacker_cost_msat < row.compute_denied_revenue_msat();
            let mut cells = vec![rows[0].case.name.clone(), rows[0].policy.to_string()];
            cells.extend(rates.map(format_percentage));
            cells.push(format!("{cost:.2}x"));
            cells.push(format!("{} of {}", rows.iter().filter(is_underpriced).count(), rows.len()));
            table.push(cells);
        }
        table
    }

    fn build_summary_tables(&self) -> [(&'static str, Table, usize); 4] {
        [
            ("Success of the victims, or of the case's group: worst run / mean", self.build_headline_table(), 1),
            (
                "Attacks that push endorsed payments under 90%, from senders in good standing when the attack began",
                self.build_good_standing_table(),
                2,
            ),
            (
                "Least budget that pushes victims under 90%; 1x is the target's honest revenue before the attack",
                self.build_budget_table(),
                3,
            ),
            (
                "What the held jams cost and the revenue that they denied, as means; fees and revenue are relative to no attack",
                self.build_cost_table(),
                2,
            ),
        ]
    }

    pub fn format_summary(&self) -> String {
        let format_section = |(title, table, text_column_count): (_, Table, _)| {
            format!("{title}\n\n{}", format_table(&table, text_column_count))
        };
        self.build_summary_tables().map(format_section).join("\n")
    }

    /// Says for each policy whether the victims kept 90% of their success in every attack.
    fn render_verdicts(&self) -> String {
        let render_policy = |policy| {
            let attacks = self.rows.iter().filter(|row| row.policy == policy && row.case.strategy.is_some());
            let runs: Vec<_> = attacks.filter_map(|row| Some((row.measurement.victim_retention?, row))).collect();
            let (worst_rate, worst_row) = runs.iter().min_by(|first, second| first.0.total_cmp(&second.0))?;
            let met_count = runs.iter().filter(|(rate, _)| *rate >= PROMISED_RETENTION).count();
            let text = format!(
                "Policy {policy}: victims kept 90% of their success in {met_count} of {} attacks. The least was {}, in {}.",
                runs.len(),
                format_percentage(Some(*worst_rate)),
                worst_row.case.name,
            );
            Some(render_target(met_count == runs.len(), &text))
        };
        match self.list_policies().filter_map(render_policy).collect::<String>() {
            items if items.is_empty() => "<p>No case has an attack with victims.</p>\n".to_owned(),
            items => format!("<ul class=\"verdicts\">\n{items}</ul>\n"),
        }
    }

    fn render_charts(&self) -> String {
        let build_bar = |rows: &[Row]| {
            let (worst, mean) =
                (find_minimum(rows, Row::get_headline_rate)?, compute_mean(rows, Row::get_headline_rate)?);
            let label = format!("{} {}", rows[0].policy, format_percentage(Some(worst)));
            Some(Bar { label, values: vec![worst, mean - worst, 1.0 - mean] })
        };
        let render_case = |rows: &[Row]| {
            let part_labels = ["kept in the worst run", "more in the mean", "lost in the mean"];
            render_bar_chart(&rows[0].case.name, &part_labels, split_by_policy(rows).filter_map(build_bar))
        };
        format!("<div class=\"charts\">\n{}</div>\n", self.split_by_case().map(render_case).collect::<String>())
    }

    fn render_page(&self) -> String {
        let details = ("Each case and policy, over its topologies and seeds", self.build_detail_table(), 2);
        let tables = self.build_summary_tables().into_iter().chain([details]);
        let mut sections = vec![("Verdicts", self.render_verdicts())];
        for (heading, (description, rows, text_column_count)) in
            ["Success", "Good standing", "Budgets", "Costs", "Details"].into_iter().zip(tables)
        {
            let table = sablewire_report::Table { numeric_columns: text_column_count..rows[0].len(), rows };
            sections.push((heading, format!("<p>{description}.</p>\n{}", render_table(heading, &table))));
        }
        sections.push(("Charts", self.render_charts()));
        render_document("Attacks against policies", "Simulated, in virtual time.", sections)
    }

    pub fn write_files(&self, output_directory: &Path) -> Result<(), FileError> {
        let records = self.rows.iter().map(|row| {
            let strategy = row.case.strategy.map(|strategy| strategy.to_string());
            let labels = (&row.case.name, row.policy, escape_formula(&row.graph_name), row.seed);
            let control = (
                row.control.group_upfront_fee_msat,
                row.control.target_revenue_msat,
                row.compute_denied_revenue_msat(),
            );
            let Measurement { newcomer_success, long_swap_success, honest_fee_ratio, jam_cost_msat, .. } =
                row.measurement;
            let costs = (newcomer_success, long_swap_success, honest_fee_ratio, jam_cost_msat);
            (labels, &row.measurement, control, strategy, row.measurement.good_standing_retention, costs)
        });
        write_table(&output_directory.join("attacks.csv"), &CSV_COLUMNS, records)?;
        write_text(&output_directory.join("attacks.html"), &self.render_page())
    }
}
