//! `scenario.toml`, which names the other files.

use std::{fmt::Display, path::Path};

use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::{
    FileError, compute_line, create_directory,
    faults::{read_faults, write_faults},
    payments::{PaymentFile, write_payments},
    placement::{read_hosts, read_regions, write_assignment},
    read_text,
    table::escape_formula,
    values::{MAX_TIME_MS, check_range, format_variant, parse_variant},
    write_text,
};
use crate::{
    AliasIndex, MAX_REGION_COUNT, MAX_ROUND_TRIP_MS, MAX_ROUTE_EXPIRY_TICKS, MAX_TICK_MS, Phase, Placement, Scenario,
    Topology,
};

const MANIFEST_FILE_NAME: &str = "scenario.toml";
/// A row may start this long after the last phase, however short the ticks are.
const MIN_GRACE_PERIOD_MS: u64 = 60_000;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    name: String,
    seed: u64,
    tick_ms: Spanned<u64>,
    topology: Spanned<String>,
    payments: Spanned<String>,
    faults: Option<Spanned<String>>,
    regions: Option<Spanned<String>>,
    round_trip_ms: Option<Spanned<Vec<Vec<u64>>>>,
    hosts: Option<Spanned<String>>,
    #[serde(default)]
    attackers: Vec<Spanned<String>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    attackers_decline_quotes: bool,
    #[serde(default)]
    target_channels: Vec<Spanned<u64>>,
    #[serde(default)]
    phase: Vec<PhaseEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PhaseEntry {
    name: Spanned<String>,
    duration_ms: Spanned<u64>,
}

struct ManifestFile<'a> {
    path: &'a Path,
    text: &'a str,
}

impl ManifestFile<'_> {
    fn parse(&self) -> Result<Manifest, FileError> {
        let convert_error = |error: &toml::de::Error| {
            let span = error.span().unwrap_or(0..0);
            let located = FileError::new(self.path, error.message()).with_line(compute_line(self.text, span.start));
            match self.text.get(span) {
                Some(value) if !value.is_empty() && !value.contains('\n') => located.with_value(value),
                _ => located,
            }
        };
        let deserializer = toml::Deserializer::parse(self.text).map_err(|error| {
            // A syntax error has no field path, so the whole line shows the key.
            let located = convert_error(&error);
            let line_text = located.line.and_then(|line| self.text.lines().nth(line as usize - 1));
            located.with_value(line_text.unwrap_or(""))
        })?;
        serde_path_to_error::deserialize(deserializer).map_err(|error| {
            let mut located = convert_error(error.inner()).with_field_path(error.path());
            // `Spanned` appends a private key that starts with a dollar sign.
            located.field = located.field.and_then(|field| field.split(".$").next().map(str::to_owned));
            located
        })
    }

    fn convert_field<V: Display, T>(
        &self,
        field: &str,
        value: &Spanned<V>,
        convert: impl FnOnce(&V) -> Result<T, String>,
    ) -> Result<T, FileError> {
        convert(value.get_ref()).map_err(|message| {
            let line = compute_line(self.text, value.span().start);
            FileError::new(self.path, message).with_line(line).with_field(field).with_value(value.get_ref())
        })
    }

    fn convert_round_trips(&self, manifest: &Manifest) -> Result<Option<Vec<Vec<u64>>>, FileError> {
        let Some(matrix) = &manifest.round_trip_ms else { return Ok(None) };
        let text = Spanned::new(matrix.span(), format!("{:?}", matrix.get_ref()));
        self.convert_field("round_trip_ms", &text, |_| match manifest.regions {
            Some(_) => check_round_trips(matrix.get_ref()),
            None => Err("it needs the key `regions`, which names the file with each node's region".into()),
        })?;
        Ok(Some(matrix.get_ref().clone()))
    }

    fn convert_phases(&self, entries: &[PhaseEntry]) -> Result<Vec<Phase>, FileError> {
        let mut phases: Vec<Phase> = Vec::new();
        for entry in entries {
            let name = self.convert_field("phase.name", &entry.name, |text| match parse_variant(text)? {
                name if phases.last().is_none_or(|previous| previous.name < name) => Ok(name),
                _ => Err("expected each phase at most once, in the order warmup, baseline, attack, recovery".into()),
            })?;
            let duration_ms = self
                .convert_field("phase.duration_ms", &entry.duration_ms, |&value| check_range(value, 0, MAX_TIME_MS))?;
            phases.push(Phase { name, duration_ms });
        }
        Ok(phases)
    }
}

impl Scenario {
    /// Reads and validates a scenario directory.
    pub fn read(directory: &Path) -> Result<Self, FileError> {
        let ((scenario, file), mut payments) = (Self::open(directory)?, Vec::new());
        file.visit_rows(&scenario, |payment| {
            payments.push(payment);
            Ok(())
        })?;
        Ok(Self { payments, ..scenario })
    }

    /// Like [`Self::read`], but leaves the payments in their file.
    pub fn open(directory: &Path) -> Result<(Self, PaymentFile), FileError> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let file = ManifestFile { path: &path, text: &read_text(&path)? };
        let manifest = file.parse()?;
        let resolve_path = |field: &str, name: &Spanned<String>| {
            file.convert_field(field, name, |name| match directory.join(name) {
                path if path.is_file() => Ok(path),
                path => Err(format!("{} is not a file", path.display())),
            })
        };
        let tick_ms = file.convert_field("tick_ms", &manifest.tick_ms, |&value| check_range(value, 1, MAX_TICK_MS))?;
        let phases = file.convert_phases(&manifest.phase)?;
        let topology = Topology::read(&resolve_path("topology", &manifest.topology)?)?;
        let aliases = AliasIndex::new(&topology);
        let (mut attackers, mut target_channels) = (Vec::new(), Vec::new());
        for alias in &manifest.attackers {
            push_unique(
                &mut attackers,
                file.convert_field("attackers", alias, |alias| aliases.find_node(alias.trim()))?,
            );
        }
        for scid in &manifest.target_channels {
            let channel = file.convert_field("target_channels", scid, |&scid| {
                let channel = topology.channels.iter().find(|channel| channel.scid.0 == scid);
                channel.ok_or_else(|| "the topology has no channel with this scid".into())
            })?;
            push_unique(&mut target_channels, channel.scid);
        }
        let (mut placement, round_trip_ms) = (Placement::default(), file.convert_round_trips(&manifest)?);
        if let Some(name) = &manifest.regions {
            placement.regions =
                Some(read_regions(&resolve_path("regions", name)?, &topology, &aliases, round_trip_ms)?);
        }
        if let Some(name) = &manifest.hosts {
            let (host_names, hosts) = read_hosts(&resolve_path("hosts", name)?, &topology, &aliases)?;
            (placement.host_names, placement.hosts) = (host_names, Some(hosts));
        }
        placement.set_replica_count(placement.count_replicas().unwrap_or(1));
        let max_time_ms = compute_max_time_ms(&phases, tick_ms);
        let faults = match &manifest.faults {
            Some(name) => read_faults(&resolve_path("faults", name)?, &aliases, &mut placement, max_time_ms)?,
            None => Vec::new(),
        };
        let file = PaymentFile { path: resolve_path("payments", &manifest.payments)?, max_time_ms };
        let (Manifest { name, seed, attackers_decline_quotes, .. }, payments) = (manifest, Vec::new());
        Ok((
            Self {
                name,
                seed,
                tick_ms,
                topology,
                payments,
                omitted_rows_end_ms: 0,
                faults,
                attackers,
                attackers_decline_quotes,
                target_channels,
                phases,
                placement,
            },
            file,
        ))
    }

    /// Returns the latest `time_ms` that a file may give a row or a fault.
    pub fn compute_max_time_ms(&self) -> u64 {
        compute_max_time_ms(&self.phases, self.tick_ms)
    }

    /// Creates `directory` if necessary and writes the scenario's files into it.
    pub fn write(&self, directory: &Path) -> Result<(), FileError> {
        self.write_with_payments(directory, None)
    }

    /// Like [`Self::write`], but copies the rows from `payment_file` if there is one.
    pub fn write_with_payments(&self, directory: &Path, payment_file: Option<&PaymentFile>) -> Result<(), FileError> {
        fn add_empty_span<T>(value: T) -> Spanned<T> {
            Spanned::new(0..0, value)
        }
        let format_alias = |&node| add_empty_span(escape_formula(self.topology.get_alias(node)).into_owned());
        let build_entry = |phase: &Phase| PhaseEntry {
            name: add_empty_span(format_variant(phase.name)),
            duration_ms: add_empty_span(phase.duration_ms),
        };
        let Placement { regions, host_names, hosts } = &self.placement;
        let manifest = Manifest {
            name: self.name.clone(),
            seed: self.seed,
            tick_ms: add_empty_span(self.tick_ms),
            topology: add_empty_span("topology.json".into()),
            payments: add_empty_span("payments.csv".into()),
            faults: (!self.faults.is_empty()).then(|| add_empty_span("faults.csv".into())),
            regions: regions.as_ref().map(|_| add_empty_span("regions.csv".into())),
            round_trip_ms: regions.as_ref().map(|regions| add_empty_span(regions.round_trip_ms.clone())),
            hosts: hosts.as_ref().map(|_| add_empty_span("hosts.csv".into())),
            attackers: self.attackers.iter().map(format_alias).collect(),
            attackers_decline_quotes: self.attackers_decline_quotes,
            target_channels: self.target_channels.iter().map(|scid| add_empty_span(scid.0)).collect(),
            phase: self.phases.iter().map(build_entry).collect(),
        };
        create_directory(directory)?;
        self.topology.write(&directory.join(manifest.topology.get_ref()))?;
        let payments_path = directory.join(manifest.payments.get_ref());
        match payment_file {
            Some(file) => file.copy_to(&payments_path)?,
            None => write_payments(&payments_path, &self.topology, &self.payments)?,
        }
        if let Some(name) = &manifest.faults {
            write_faults(&directory.join(name.get_ref()), self)?;
        }
        if let Some((name, regions)) = manifest.regions.as_ref().zip(regions.as_ref()) {
            let path = directory.join(name.get_ref());
            write_assignment(&path, &self.topology, &regions.assignment, "region", |region| region)?;
        }
        if let Some((name, hosts)) = manifest.hosts.as_ref().zip(hosts.as_ref()) {
            let format_host = |host| escape_formula(&host_names[host as usize]);
            write_assignment(&directory.join(name.get_ref()), &self.topology, hosts, "host", format_host)?;
        }
        let path = directory.join(MANIFEST_FILE_NAME);
        write_text(&path, &toml::to_string(&manifest).map_err(|error| FileError::from_write_error(&path, error))?)
    }
}

fn check_round_trips(matrix: &[Vec<u64>]) -> Result<(), String> {
    let region_count = matrix.len();
    if !(1..=MAX_REGION_COUNT).contains(&region_count) {
        return Err(format!("expected 1 to {MAX_REGION_COUNT} rows, one for each region"));
    }
    if let Some(region) = matrix.iter().position(|row| row.len() != region_count) {
        return Err(format!("the row of region {region} has {} values, expected {region_count}", matrix[region].len()));
    }
    for (first, second) in (0..region_count).flat_map(|first| (first..region_count).map(move |second| (first, second)))
    {
        let (forward_ms, backward_ms) = (matrix[first][second], matrix[second][first]);
        let describe = |problem| format!("the round trip of regions {first} and {second} is {forward_ms}, {problem}");
        if forward_ms != backward_ms {
            return Err(describe(format!("and {backward_ms} in the row of region {second}; expected equal values")));
        }
        check_range(forward_ms, 0, MAX_ROUND_TRIP_MS).map_err(describe)?;
    }
    Ok(())
}

/// Returns the latest `time_ms` of a row: when the last HTLC of the phases can expire. Without phases, the rows alone
/// define the duration.
fn compute_max_time_ms(phases: &[Phase], tick_ms: u64) -> u64 {
    if phases.is_empty() {
        return MAX_TIME_MS;
    }
    let phase_end_ms: u64 = phases.iter().map(|phase| phase.duration_ms).sum();
    phase_end_ms + MIN_GRACE_PERIOD_MS.max(MAX_ROUTE_EXPIRY_TICKS * tick_ms)
}

fn push_unique<T: PartialEq>(values: &mut Vec<T>, value: T) {
    if !values.contains(&value) {
        values.push(value);
    }
}
