//! Everything that a phone, an operator and an auditor must agree on byte for byte. This crate performs no I/O.
//!
//! A phone wraps its key shares in a [`Request`]. A fetch is answered with a [`FetchResponse`] and an upload with an
//! [`Ack`]. Both rest on a [`CosignedHeader`], which the phone checks against the keys pinned in its [`Deployment`].

mod ack;
mod catalog_update;
mod check_settings;
mod codec;
mod deployment;
mod error;
mod fetch;
mod geometry;
mod hash;
pub mod http;
mod ids;
mod index;
mod issuer;
mod loss;
mod merkle;
mod noise;
mod operator;
mod operator_update;
mod outcome;
mod parameter_options;
mod record;
mod removal;
mod request;
mod sealing;
mod shared_tree;
mod signing;
#[cfg(feature = "tokens")]
pub mod token;

pub use ack::{ACK_BYTES, Ack, InclusionProof, UploadTree};
pub use catalog_update::{CatalogChange, CatalogRecord, MAX_CATALOG_UPDATE_ROWS};
pub use codec::{WIRE_VERSION, decode, encode};
pub use deployment::{Deployment, OperatorKeys, PROFILE_VERSION, Parameters, Profile};
pub use duet_dpf::Party;
pub use duet_io::Payload;
pub use error::Error;
pub use fetch::{FetchResponse, MaskSecret, MaskedAnswer};
pub use geometry::Geometry;
pub use hash::{Domain, hash_bytes, hash_value};
pub use ids::{DeviceId, Digest, Round, SealingKeyId, Secret, UploadId, Version};
pub use index::{CHUNK_PAGE_COUNT, IndexRecord, PLANE_COUNT, PageRows, SignedIndex};
pub use issuer::{IssuerKey, join_tokens, select_token};
pub use loss::{FileGroup, IndexSet, Loss};
pub use noise::NoiseContext;
pub use operator::{OperatorSecret, WorkerSecrets};
pub use operator_update::{MutableParameters, OperatorChanges, OperatorUpdate, UpdateOrigin, UpdatePart};
pub use outcome::*;
pub use parameter_options::ParameterOptions;
pub use record::{BlockHeader, CosignedHeader, ListSummary, SignedVersion, VersionRecord, decode_list, encode_list};
pub use removal::{MAX_REMOVAL_BYTES, RemovedRows, SignedRemoval};
pub use request::{LegacyUpload, Request, RequestHeader, RequestKind};
pub use sealing::{Day, OpeningKey, SealingKey, SealingKeys};
pub use shared_tree::TreeId;
pub use signing::{PublicKey, Signable, Signature, Signed, SigningKey};
