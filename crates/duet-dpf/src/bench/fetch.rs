//! Times the answers to fetches.

use bytemuck::Zeroable;
use rand::Rng;

use super::{Benchmark, FETCH_KEY_COUNT, PARTIES, Phone, Samples, list_repetitions, verify_result};
use crate::{Error, FetchEvaluator, FetchKey, ServingRow, ServingTable, add_answer};

impl Benchmark<'_> {
    pub(super) fn measure_fetches(&mut self) -> Samples {
        let phones = &self.phones[..FETCH_KEY_COUNT];
        let (catalog, record_hash) = (self.evaluator.catalog(), rand::random());
        let mut rows = vec![ServingRow::zeroed(); self.row_count()];
        rand::rng().fill_bytes(bytemuck::cast_slice_mut(&mut rows));
        let table = ServingTable::from_rows(catalog, &record_hash, &rows)
            .map_err(|_| Error::OutOfMemory { row_count: rows.len() })?;
        let evaluator = FetchEvaluator::new(catalog.clone(), self.evaluator.backend());
        let mut samples = Vec::new();
        for _ in list_repetitions() {
            let [leader, helper] = PARTIES.map(|party| {
                self.time_per_row(phones.len(), &mut samples, || {
                    let decode_fetch = |Phone { fetch, .. }: &Phone| {
                        FetchKey::decode(catalog, party, &fetch.public_share, fetch.secret_share(party))
                    };
                    let keys: Result<Vec<_>, _> = phones.iter().map(decode_fetch).collect();
                    evaluator.answer_fetches(&keys?, &table)
                })
            });
            for ((phone, mut answer), helper) in phones.iter().zip(leader?).zip(helper?) {
                add_answer(&mut answer, &helper);
                let expected = phone.rows.iter().map(|&(row, _)| Some(rows[row as usize]));
                verify_result("fetch", phone.decoder.decode(&record_hash, &answer)?.into_iter().eq(expected))?;
            }
        }
        Ok(samples)
    }
}
