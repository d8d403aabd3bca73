//! Tests of the ledger through its public interface.

mod abandonment;
mod acked_blocks;
mod catalog;
mod chain;
mod changes;
mod checked_rows;
mod checkpoint;
mod cosigning;
mod decoding;
mod fixture;
mod fuzzer;
mod libraries;
mod model_check;
mod noise;
mod proposer;
mod reference;
mod replay;
mod retention;
mod retention_upgrade;
mod round_size;
mod settings;
mod superseded;
mod time;
