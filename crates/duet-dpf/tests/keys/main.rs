//! Tests of the public interface. Every random input derives from a fixed seed.

mod cells;
mod compact;
mod decoding;
mod evaluation;
mod fetch;
mod known_issues;
mod legacy;
mod memory_errors;
mod range;
mod reference;
mod sections;
mod sessions;
mod sparsity;
mod support;
mod vectors;
