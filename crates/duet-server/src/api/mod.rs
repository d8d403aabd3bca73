//! Every call between nodes, with who may make it.
//!
//! Only a primary executes a [`PrimaryMethod`]. Other coordinators answer `None`.

mod admin;
mod approvals;
mod archive;
mod batch;
mod blobs;
mod catalog;
mod coordinators;
mod cosigning;
mod fetch;
mod index;
mod ingest;
mod links;
mod listings;
mod losses;
mod method;
mod outcomes;
mod sessions;
mod status;
mod sums;

pub use admin::*;
pub use approvals::*;
pub use archive::*;
pub use batch::*;
pub use blobs::*;
pub use catalog::*;
pub use coordinators::*;
pub use cosigning::*;
pub use fetch::*;
pub use index::*;
pub use ingest::*;
pub use links::*;
pub use listings::*;
pub use losses::*;
pub use method::*;
pub use outcomes::*;
pub use sessions::*;
pub use status::*;
pub use sums::*;

pub use crate::record_page::RecordPage;
