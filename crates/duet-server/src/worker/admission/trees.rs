//! Keeps the upper levels of each answered fetch's tree, so that the session's upload need not repeat them.
//!
//! They are public words, and the upload's signature covers them. A lost or wrong entry therefore costs only a resend.

use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use duet_dpf::Catalog;
use duet_protocol::http::ErrorCode;
use duet_protocol::token::VerifiedToken;
use duet_protocol::{DeviceId, PublicKey, Request, TreeId};
use futures::{TryStreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Failure;

/// An upload follows its fetch within seconds, also on a slow link. Older trees belong to fetches without an upload.
const MAX_AGE: Duration = Duration::from_secs(60);

/// Holds one tree for each device, and drops the oldest beyond `max_bytes`.
pub(in crate::worker) struct TreeCache {
    max_bytes: usize,
    trees: Mutex<LruCache<DeviceId, CachedTree>>,
}

struct CachedTree {
    id: TreeId,
    device_key: PublicKey,
    levels: Bytes,
    inserted_at: Instant,
}

impl TreeCache {
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { max_bytes, trees: Mutex::new(LruCache::unbounded()) }
    }

    /// Keeps the tree of `fetch`, whose signature has been verified.
    pub(in crate::worker) fn insert_tree(&self, catalog: &Catalog, device: DeviceId, fetch: &Request) {
        let levels = Bytes::copy_from_slice(&fetch.as_bytes()[Request::locate_shared_levels(catalog)]);
        let max_count = self.max_bytes / (levels.len() + size_of::<(DeviceId, CachedTree)>());
        let (id, device_key) = (fetch.get_tree_id(catalog), fetch.get_header().device_key);
        let mut trees = self.trees.lock();
        trees.put(device, CachedTree { id, device_key, levels, inserted_at: Instant::now() });
        while trees.len() > max_count || trees.peek_lru().is_some_and(|(_, tree)| tree.inserted_at.elapsed() > MAX_AGE)
        {
            trees.pop_lru();
        }
    }

    /// Removes the tree `id` of the key that `token` certifies, and returns `body` with that tree's levels inserted.
    pub(in crate::worker) fn complete_body(
        &self,
        catalog: &Catalog,
        token: &VerifiedToken,
        id: Option<TreeId>,
        body: Body,
    ) -> Result<Body, Failure> {
        let tree = self.trees.lock().pop(&token.get_subject());
        let tree = tree.filter(|tree| Some(tree.id) == id && token.authorize_key(&tree.device_key).is_ok());
        let detail = "this worker does not have the tree that Duet-Tree names: send the whole upload";
        let tree = tree.ok_or_else(|| Failure::new(ErrorCode::UnknownTree, detail))?;
        Ok(insert_bytes(body, Request::locate_shared_levels(catalog).start, tree.levels))
    }
}

/// Returns `body` with `insertion` after its first `offset` bytes. A shorter body is unchanged.
fn insert_bytes(body: Body, mut offset: usize, mut insertion: Bytes) -> Body {
    let split_chunk = move |mut chunk: Bytes| {
        let head = chunk.split_to(offset.min(chunk.len()));
        offset -= head.len();
        let middle = if offset == 0 { std::mem::take(&mut insertion) } else { Bytes::new() };
        stream::iter([head, middle, chunk].into_iter().filter(|part| !part.is_empty()).map(Ok::<_, axum::Error>))
    };
    Body::from_stream(body.into_data_stream().map_ok(split_chunk).try_flatten())
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::fixture::{create_deployment, create_upload};

    #[tokio::test]
    async fn the_insertion_is_at_its_offset_however_the_body_is_divided() {
        for (chunk_length, offset) in (1..=6).flat_map(|length| (1..=7).map(move |offset| (length, offset))) {
            let chunks = stream::iter(b"abcdef".chunks(chunk_length).map(Ok::<_, Infallible>));
            let body = insert_bytes(Body::from_stream(chunks), offset, Bytes::from("XY"));
            let mut expected = String::from("abcdef");
            if offset <= expected.len() {
                expected.insert_str(offset, "XY");
            }
            assert_eq!(axum::body::to_bytes(body, 100).await.unwrap(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_cache_is_bounded_in_bytes_in_age_and_for_each_device() {
        let deployment = create_deployment();
        let (catalog, request) = (deployment.get_catalog(), create_upload(&deployment, 0));
        let tree_bytes = Request::locate_shared_levels(catalog).len() + size_of::<(DeviceId, CachedTree)>();
        let cache = TreeCache::new(4 * tree_bytes - 1);
        let insert_and_list = |devices: &[u8]| {
            devices.iter().for_each(|&byte| cache.insert_tree(catalog, DeviceId([byte; 16]), &request));
            Vec::from_iter(cache.trees.lock().iter().map(|(device, _)| device.0[0]))
        };
        assert_eq!(insert_and_list(&[1, 2, 2, 2]), [2, 1]);
        assert_eq!(insert_and_list(&[3, 4]), [4, 3, 2]);
        tokio::time::advance(2 * MAX_AGE).await;
        assert_eq!(insert_and_list(&[5]), [5]);
    }
}
