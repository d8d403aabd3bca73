//! The files that only earlier releases wrote to a data directory. [`crate::segment`] reads their segments.

use std::io;

use duet_control::LedgerRecord;
use duet_ledger::{AckedBlocks, Format3Settings};

/// The worker's record of releases 0.3.0 and 0.4.0.
pub(crate) const LEDGER_RECORD_V1_FILE: &str = "ledger-record-v1";

/// Decodes the `content` of [`LEDGER_RECORD_V1_FILE`] that precedes its hash.
pub(crate) fn decode_ledger_record_v1(content: &[u8]) -> io::Result<LedgerRecord> {
    let (acked_blocks, settings, _disk_id, _receipt): (AckedBlocks, Format3Settings, u64, Option<u64>) =
        borsh::from_slice(content)?;
    Ok(LedgerRecord { acked_blocks, settings: settings.into() })
}
