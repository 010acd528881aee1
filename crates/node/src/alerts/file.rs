//! The file that keeps the alerts across a restart. Nothing depends on it, so its failures are only logged.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    path::{Path, PathBuf},
};

use borsh::BorshDeserialize;
use foldhash::HashMap;
use sablewire_proto::{Msat, Scid};
use sablewire_store::files::replace_private_file;

use super::Incident;
use crate::frame::{encode_frame, read_frame};

/// The file is one frame with this version, the incidents, newest first, and their [`IncidentFees`].
const FILE_VERSION: u8 = 1;

/// An incident's `usual_fee_rate`, and the `unsettled_fee_msat` of each source. A file before storage format 5 has none.
type IncidentFees = (Option<f64>, HashMap<Scid, Msat>);

struct StoredIncidents(VecDeque<Incident>);

impl BorshDeserialize for StoredIncidents {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut incidents, mut fee_bytes) = (VecDeque::<Incident>::deserialize_reader(reader)?, Vec::new());
        let fees: Vec<IncidentFees> =
            if reader.read_to_end(&mut fee_bytes)? == 0 { Vec::new() } else { borsh::from_slice(&fee_bytes)? };
        for (incident, (usual_fee_rate, unsettled_fees)) in incidents.iter_mut().zip(fees) {
            incident.usual_fee_rate = usual_fee_rate;
            for (scid, fee) in unsettled_fees {
                incident.counts_by_incoming_scid.entry(scid).or_default().unsettled_fee_msat = fee;
            }
        }
        Ok(Self(incidents))
    }
}

fn collect_fees(incident: &Incident) -> IncidentFees {
    let counts = incident.counts_by_incoming_scid.iter();
    (incident.usual_fee_rate, counts.map(|(scid, counts)| (*scid, counts.unsettled_fee_msat)).collect())
}

#[derive(Clone, Default)]
pub struct AlertFile(PathBuf);

impl AlertFile {
    pub fn new(data_directory: &Path) -> Self {
        Self(data_directory.join("alerts"))
    }

    pub fn read_incidents(&self) -> VecDeque<Incident> {
        match File::open(&self.0).and_then(|mut file| read_frame(&mut file)) {
            Ok((FILE_VERSION, StoredIncidents(incidents))) => return incidents,
            Ok((version, _)) => tracing::warn!(path = %self.0.display(), version, "ignoring alerts of another version"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(path = %self.0.display(), %error, "cannot read the earlier alerts"),
        }
        VecDeque::new()
    }

    /// Returns the blocking function that replaces the file.
    pub fn prepare_write(&self, incidents: &VecDeque<Incident>) -> impl FnOnce() + Send + use<> {
        let fees: Vec<_> = incidents.iter().map(collect_fees).collect();
        let (path, frame) = (self.0.clone(), encode_frame(&(FILE_VERSION, incidents, fees)));
        move || {
            if let Err(error) = replace_private_file(&path, &frame) {
                tracing::warn!(path = %path.display(), %error, "cannot store the alerts");
            }
        }
    }
}
