//! Tests of the wire format through the public interface.

mod acks;
mod decoders;
mod deployments;
mod fixture;
mod index;
mod key_expiry;
mod releases;
mod requests;
#[cfg(feature = "tokens")]
mod tokens;
mod vectors;
