//! Compares the acks with the lists that both operators publish.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_protocol::{Digest, Round, UploadId, decode_list, hash_bytes};
use duet_server::Admin;
use parking_lot::Mutex;

use super::LedgerBenchmark;

/// The number and the sum of some upload IDs, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct IdSum {
    upload_count: u64,
    sum: u128,
}

impl IdSum {
    fn add_id(&mut self, id: UploadId) {
        self.upload_count += 1;
        self.sum = self.sum.wrapping_add(u128::from_le_bytes(id.0));
    }
}

/// What the stub workers have observed.
#[derive(Default)]
pub(super) struct Audit {
    /// The acked uploads of each round.
    acks: Mutex<BTreeMap<Round, IdSum>>,
    /// The uploads of each downloaded list, by the list's hash.
    lists: Mutex<BTreeMap<Digest, IdSum>>,
    /// The duration of each submission, in the order of their ends.
    pub(super) latencies_us: Mutex<Vec<u64>>,
    /// The sessions that ended with a failed call.
    pub(super) lost_session_count: AtomicU64,
}

impl Audit {
    pub(super) fn record_ack(&self, round: Round, id: UploadId) {
        self.acks.lock().entry(round).or_default().add_id(id);
    }

    pub(super) fn record_latency(&self, latency: Duration) {
        self.latencies_us.lock().push(latency.as_micros() as u64);
    }

    pub(super) fn record_list(&self, bytes: &[u8]) -> Result<()> {
        let mut sum = IdSum::default();
        decode_list(bytes)?.into_iter().for_each(|id| sum.add_id(id));
        self.lists.lock().insert(hash_bytes(bytes), sum);
        Ok(())
    }

    pub(super) fn count_acks(&self) -> u64 {
        self.acks.lock().values().map(|sum| sum.upload_count).sum()
    }

    /// Checks that the co-signed record of each round names a list of exactly the uploads that were acked for it.
    pub(super) async fn check_versions(&self, admin: &Admin, benchmark: &LedgerBenchmark) -> Result<()> {
        for round in (0..benchmark.round_count).map(Round) {
            let list = admin.get_version(round.get_output_version()).await?.record.list;
            self.check_list(round, list.hash, benchmark.round_size)?;
        }
        Ok(())
    }

    fn check_list(&self, round: Round, hash: Digest, round_size: u32) -> Result<()> {
        let listed = self.lists.lock().get(&hash).copied();
        let listed = listed.with_context(|| format!("no list that was served has the hash {hash} of round {round}"))?;
        let acked = self.acks.lock().get(&round).copied().unwrap_or_default();
        ensure!(
            listed == acked && listed.upload_count == u64::from(round_size),
            "round {round} lists {listed:?}, expected the acked {acked:?} and round_size={round_size}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::encode_list;

    use super::*;

    #[test]
    fn a_list_must_hold_exactly_the_acked_uploads() {
        let [first, second, other] = [1, 2, 3].map(|byte| UploadId([byte; 16]));
        let audit = Audit::default();
        [first, second].into_iter().for_each(|id| audit.record_ack(Round(0), id));
        let check = |list: &[UploadId]| {
            audit.record_list(&encode_list(list))?;
            audit.check_list(Round(0), hash_bytes(&encode_list(list)), 2)
        };
        check(&[second, first]).unwrap();
        for list in [&[first][..], &[first, first], &[first, other], &[first, second, other]] {
            assert!(check(list).is_err(), "{list:?}");
        }
        assert!(audit.check_list(Round(0), Digest::default(), 2).is_err());
    }
}
