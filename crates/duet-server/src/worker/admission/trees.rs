//! Keeps the bytes that a device's next upload would repeat: the upper levels of its fetch's tree, or all of an upload
//! that was refused only for now.
//!
//! They are public or sealed, and the upload's signature covers them. A lost or wrong entry therefore costs only a resend.

use std::str::FromStr;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_LENGTH;
use bytes::Bytes;
use duet_dpf::Catalog;
use duet_protocol::http::{ErrorCode, TREE_HEADER};
use duet_protocol::token::VerifiedToken;
use duet_protocol::{DeviceId, PublicKey, Request, RequestHeader, RequestKind, TreeId};
use futures::{TryStreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Failure;

/// A phone retries a request for this long by default.
const MAX_AGE: Duration = Duration::from_secs(120);

/// Holds one entry for each device, and drops the oldest beyond `max_bytes`.
pub(in crate::worker) struct TreeCache {
    max_bytes: usize,
    entries: Mutex<Entries>,
}

struct Entries {
    by_device: LruCache<DeviceId, Entry>,
    size_bytes: usize,
}

struct Entry {
    id: TreeId,
    device_key: PublicKey,
    kind: RequestKind,
    /// The request from the start of its shared levels: to their end for a fetch, and to its own end for an upload.
    bytes: Bytes,
    inserted_at: Instant,
}

impl TreeCache {
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { max_bytes, entries: Mutex::new(Entries { by_device: LruCache::unbounded(), size_bytes: 0 }) }
    }

    /// Replaces the entry of `device`, whose token came with `request`.
    pub(in crate::worker) fn insert_request(&self, catalog: &Catalog, device: DeviceId, request: &Request) {
        let (RequestHeader { kind, device_key, .. }, levels) =
            (request.get_header().clone(), Request::locate_shared_levels(catalog));
        let end = if kind == RequestKind::Fetch { levels.end } else { request.as_bytes().len() };
        let bytes = Bytes::copy_from_slice(&request.as_bytes()[levels.start..end]);
        let entry = Entry { id: request.get_tree_id(catalog), device_key, kind, bytes, inserted_at: Instant::now() };
        let mut entries = self.entries.lock();
        entries.remove_entry(device);
        entries.size_bytes += entry.count_bytes();
        entries.by_device.put(device, entry);
        while let Some((&oldest_device, oldest)) = entries.by_device.peek_lru()
            && (entries.size_bytes > self.max_bytes || oldest.inserted_at.elapsed() > MAX_AGE)
        {
            entries.remove_entry(oldest_device);
        }
    }

    /// Returns whether the entry of `device` is a whole upload.
    pub(in crate::worker) fn has_upload(&self, device: DeviceId) -> bool {
        self.entries.lock().by_device.peek(&device).is_some_and(|entry| entry.kind == RequestKind::Upload)
    }

    /// If `headers` name a tree, removes the entry of the key that `token` certifies, and inserts the bytes that `body` omits.
    pub(in crate::worker) fn complete_body(
        &self,
        catalog: &Catalog,
        token: &VerifiedToken,
        headers: &HeaderMap,
        body: Body,
    ) -> Result<Body, Failure> {
        if !headers.contains_key(TREE_HEADER) {
            return Ok(body);
        }
        let find_omitted_bytes = || {
            let entry = self.entries.lock().remove_entry(token.get_subject())?;
            let body_length = parse_header(headers, CONTENT_LENGTH.as_str())?;
            let length = match entry.kind {
                RequestKind::Upload => Request::locate_shared_levels(catalog).start + entry.bytes.len(),
                _ => Request::get_length(catalog, RequestKind::Upload),
            };
            let length = length.checked_sub(body_length)?;
            let is_match = parse_header(headers, TREE_HEADER) == Some(entry.id)
                && token.authorize_key(&entry.device_key).is_ok()
                && length <= entry.bytes.len();
            is_match.then(|| entry.bytes.slice(..length))
        };
        let detail =
            "this worker does not have the bytes that the body omits: send the whole upload, without Duet-Tree";
        let bytes = find_omitted_bytes().ok_or_else(|| Failure::new(ErrorCode::UnknownTree, detail))?;
        Ok(insert_bytes(body, Request::locate_shared_levels(catalog).start, bytes))
    }
}

impl Entries {
    fn remove_entry(&mut self, device: DeviceId) -> Option<Entry> {
        self.by_device.pop(&device).inspect(|entry| self.size_bytes -= entry.count_bytes())
    }
}

impl Entry {
    fn count_bytes(&self) -> usize {
        size_of::<(DeviceId, Self)>() + self.bytes.len()
    }
}

/// Returns the value of the header `name`, unless it is absent or invalid.
pub(in crate::worker) fn parse_header<T: FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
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

    use duet_protocol::token::{issue_token, verify_token};
    use duet_protocol::{Secret, SigningKey};

    use super::*;
    use crate::fixture::{create_compact_upload, create_deployment, create_upload};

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

    #[tokio::test]
    async fn a_refused_upload_of_either_size_is_completed_from_its_head() {
        let (deployment, issuer) = (create_deployment(), SigningKey::from_seed(&Secret([1; 32])));
        let text = issue_token(&issuer, "device", &PublicKey::default(), 0);
        let token = verify_token(&[issuer.get_public_key().into()], &text, Duration::ZERO).unwrap();
        let (catalog, cache) = (deployment.get_catalog(), TreeCache::new(1 << 20));
        for request in [create_upload(&deployment, 0), create_compact_upload(&deployment)] {
            cache.insert_request(catalog, token.get_subject(), &request);
            let (head, mut headers) = (request.as_bytes().slice(..request.get_shared_levels().start), HeaderMap::new());
            headers.insert(CONTENT_LENGTH, head.len().into());
            headers.insert(TREE_HEADER, request.get_tree_id(catalog).to_string().try_into().unwrap());
            let body = cache.complete_body(catalog, &token, &headers, head.into()).unwrap();
            assert!(axum::body::to_bytes(body, usize::MAX).await.unwrap() == request.as_bytes());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_cache_is_bounded_in_bytes_in_age_and_for_each_device() {
        let deployment = create_deployment();
        let (catalog, request) = (deployment.get_catalog(), create_upload(&deployment, 0));
        let cache = TreeCache::new(request.as_bytes().len() * 7 / 2);
        let insert_and_list = |devices: &[u8]| {
            devices.iter().for_each(|&byte| cache.insert_request(catalog, DeviceId([byte; 16]), &request));
            Vec::from_iter(cache.entries.lock().by_device.iter().map(|(device, _)| device.0[0]))
        };
        assert_eq!(insert_and_list(&[1, 2, 2, 2]), [2, 1]);
        assert_eq!(insert_and_list(&[3, 4]), [4, 3, 2]);
        tokio::time::advance(2 * MAX_AGE).await;
        assert_eq!(insert_and_list(&[5]), [5]);
    }
}
