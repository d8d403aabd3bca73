//! Certificates, TLS and typed RPC between Duet's servers.
//!
//! Each operator runs its own certificate authority ([`generate_authority`]) and gives every node a credential that
//! names its [`Role`]. An RPC is a type that implements [`Method`]: a [`Client`] sends it, and [`serve_rpc`] passes it
//! to the handler in a [`Router`] if the caller's certificate is one of [`Method::CALLERS`] and its [`Affiliation`] fits
//! the server's. Borsh messages travel in the frames of `framing.rs`, over mutual TLS 1.3. Phones connect to
//! [`serve_https`] instead.

mod affiliation;
mod allowance;
mod budget;
mod channel;
mod client;
mod connections;
mod dialer;
mod draining;
mod framing;
mod handshake_problems;
mod http2;
mod https;
mod identity;
mod listener;
mod memory;
mod method;
mod name_cache;
mod padding;
mod pki;
mod pool;
mod rotations;
mod router;
mod server;
mod socket;
mod tls;
mod traffic;

pub use affiliation::Affiliation;
pub use budget::MemoryBudget;
pub use client::{Client, RpcError};
pub use connections::{ConnectionHandle, ProtectionGuard, Source};
pub use dialer::Resolver;
pub use https::{serve_http, serve_https};
pub use identity::{Role, Side};
pub use listener::{bind_listener, choose_listen_address};
pub use memory::{Carrier, EncodedCall};
pub use method::{MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES, Method};
pub use name_cache::prefetch_addresses;
pub use padding::Padding;
pub use pki::{Authority, generate_authority, issue_credential, issue_revocation_list, issue_rotated_credential};
pub use rotations::{RequiredRotations, RotationIds, read_rotation_ids};
pub use router::Router;
pub use server::{MAX_HANDSHAKES, serve_rpc};
pub use tls::Tls;
pub use traffic::Traffic;
