//! The envelope in which a phone sends a fetch key or an update key.
//!
//! The encoding is the version byte, the header, the public share, the leader's sealed share, the helper's sealed share
//! and the device's signature. Every length follows from the catalog size, so there are no length prefixes. An upload has one of
//! two lengths, because its key may be compact.
//!
//! An upload is followed by its check share: the part of the leader's secret share that only the checks need. It is neither
//! relayed nor stored, and the signature covers its hash.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use duet_dpf::{COMPACT_FORMAT_VERSION, Catalog, FetchKey, KeyShares, LegacyUpdateKey, UpdateKey};
use duet_model::UploadClass;

use crate::codec::{WIRE_VERSION, check_length, read_wire_version};
use crate::sealing::SEALING_OVERHEAD_BYTES;
use crate::{
    Deployment, Digest, Domain, Error, Geometry, MaskSecret, OpeningKey, Party, PublicKey, SealingKeyId, SealingKeys,
    Secret, Signable, Signature, SigningKey, UploadId, Version, VersionRecord, encode, hash_bytes, hash_value,
};

/// The version byte and the encoded [`RequestHeader`].
pub(crate) const PREFIX_BYTES: usize = 1 + 1 + 32 + 32 + 8 + 16 + 16;
const SIGNATURE_BYTES: usize = size_of::<Signature>();
/// The part of a secret share that evaluates its key.
const ROOT_BYTES: usize = 16;

/// Which key a request carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestKind {
    /// A fetch key. The helper's share is followed by the [`MaskSecret`].
    Fetch,
    /// An update key and its sparsity proof.
    Upload,
    /// Like [`Self::Fetch`], for the pages of the index and in the geometry of [`Deployment::get_key_catalog`].
    PageFetch,
}

/// The first byte of the header of an upload that declares its class is this plus the class's discriminant.
const DECLARED_UPLOAD_OFFSET: u8 = RequestKind::PageFetch as u8;

/// The part of a request that both operators read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestHeader {
    /// Which key the request carries.
    pub kind: RequestKind,
    /// What an upload declares. It shares the byte of `kind`, and no other request declares anything.
    pub class: UploadClass,
    /// Binds the request to the geometry, the slot hash and both operators' keys. See [`Deployment::get_geometry_id`].
    pub deployment_id: Digest,
    /// The key that signs the request, and that the device token certifies.
    pub device_key: PublicKey,
    /// For a fetch, the lowest acceptable version. For an upload, the version that it was trained on. For a page
    /// fetch, the index's version.
    pub version: Version,
    /// The key to which the leader's share is sealed.
    pub leader_key_id: SealingKeyId,
    /// The key to which the helper's share is sealed.
    pub helper_key_id: SealingKeyId,
}

impl BorshSerialize for RequestHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { kind, class, deployment_id, device_key, version, leader_key_id, helper_key_id } = self;
        let tag = if *class == UploadClass::Undeclared { *kind as u8 } else { DECLARED_UPLOAD_OFFSET + *class as u8 };
        (tag, deployment_id, device_key, version, leader_key_id, helper_key_id).serialize(writer)
    }
}

impl BorshDeserialize for RequestHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (tag, deployment_id, device_key, version, leader_key_id, helper_key_id): (u8, _, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (kind, class) = match UploadClass::from_discriminant(tag.saturating_sub(DECLARED_UPLOAD_OFFSET)) {
            None | Some(UploadClass::Undeclared) => (RequestKind::try_from_slice(&[tag])?, UploadClass::Undeclared),
            Some(class) => (RequestKind::Upload, class),
        };
        Ok(Self { kind, class, deployment_id, device_key, version, leader_key_id, helper_key_id })
    }
}

/// A request of the right length for its deployment. Its signature and its shares may still be invalid.
#[derive(Clone)]
pub struct Request {
    bytes: Bytes,
    header: RequestHeader,
    layout: Layout,
    message_id: Digest,
}

impl Request {
    /// Returns the length of every request of `kind` but a compact upload. Its [`Deployment::get_key_catalog`] is `catalog`.
    pub fn get_length(catalog: &Catalog, kind: RequestKind) -> usize {
        Layout::new(catalog, kind).count_bytes()
    }

    /// Returns the length, without its check share, of the upload at the start of `bytes`.
    pub fn get_stored_length(catalog: &Catalog, bytes: &[u8]) -> usize {
        Layout::for_stored_upload(catalog, bytes).count_bytes()
    }

    /// Returns the public share of `upload`, which has its [`Self::get_stored_length`].
    pub fn get_update_share<'a>(catalog: &Catalog, upload: &'a [u8]) -> &'a [u8] {
        &upload[PREFIX_BYTES..Layout::for_stored_upload(catalog, upload).public_share_end]
    }

    /// Does the same as [`Self::seal_declared_upload`] with [`UploadClass::Undeclared`].
    pub fn seal_upload(
        deployment: &Deployment,
        keys: &SealingKeys,
        device_key: &SigningKey,
        base_version: Version,
        shares: &KeyShares,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<Self, Error> {
        Self::seal_declared_upload(deployment, keys, device_key, (UploadClass::Undeclared, base_version), shares, rng)
    }

    /// Seals and signs an update key of `class` that was trained on `base_version`. `keys` must have been verified.
    pub fn seal_declared_upload(
        deployment: &Deployment,
        keys: &SealingKeys,
        device_key: &SigningKey,
        (class, base_version): (UploadClass, Version),
        shares: &KeyShares,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<Self, Error> {
        Self::seal(deployment, keys, device_key, (RequestKind::Upload, class, base_version), shares, rng)
    }

    /// Seals and signs a fetch key, and returns the secret that unmasks the response. `keys` must have been verified.
    pub fn seal_fetch(
        deployment: &Deployment,
        keys: &SealingKeys,
        device_key: &SigningKey,
        min_version: Version,
        shares: KeyShares,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<(Self, MaskSecret), Error> {
        Self::seal_with_mask(deployment, keys, device_key, (RequestKind::Fetch, min_version), shares, rng)
    }

    /// Like [`Self::seal_fetch`], for pages of the index that has exactly `index_version`.
    pub fn seal_page_fetch(
        deployment: &Deployment,
        keys: &SealingKeys,
        device_key: &SigningKey,
        index_version: Version,
        shares: KeyShares,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<(Self, MaskSecret), Error> {
        Self::seal_with_mask(deployment, keys, device_key, (RequestKind::PageFetch, index_version), shares, rng)
    }

    fn seal_with_mask(
        deployment: &Deployment,
        keys: &SealingKeys,
        device_key: &SigningKey,
        (kind, version): (RequestKind, Version),
        mut shares: KeyShares,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<(Self, MaskSecret), Error> {
        let secret = Secret::generate(rng);
        shares.helper_share.extend_from_slice(&secret.0);
        let request = Self::seal(deployment, keys, device_key, (kind, UploadClass::Undeclared, version), &shares, rng)?;
        let mask_secret = MaskSecret::new(secret, request.message_id);
        Ok((request, mask_secret))
    }

    /// Fails if `prefix` starts with another wire version, or with the header of a request for another deployment or
    /// another geometry.
    ///
    /// This precedes every check of the length, which depends on all three: a request that is valid elsewhere must not be
    /// called malformed.
    pub fn check_prefix(deployment: &Deployment, prefix: &[u8]) -> Result<(), Error> {
        let expected = deployment.get_geometry().row_count;
        match Self::read_row_count(deployment, prefix)? {
            Some(actual) if actual != expected => Err(Error::WrongGeometry { expected, actual }),
            _ => Ok(()),
        }
    }

    /// Returns the row count of the geometry that `prefix` names, or `None` if it has no complete header.
    fn read_row_count(deployment: &Deployment, mut prefix: &[u8]) -> Result<Option<u32>, Error> {
        if !prefix.is_empty() {
            read_wire_version(&mut prefix)?;
        }
        let header = RequestHeader::deserialize(&mut prefix).ok();
        header.map(|header| deployment.decode_row_count(header.deployment_id)).transpose()
    }

    /// Like [`Self::decode`] for an upload, in whichever geometry it names. The caller must not evaluate it.
    pub fn decode_own_upload(deployment: &Deployment, bytes: Bytes) -> Result<Self, Error> {
        // No length depends on the sections.
        let row_count = Self::read_row_count(deployment, &bytes)?.unwrap_or(deployment.get_geometry().row_count);
        match row_count == deployment.get_geometry().row_count {
            true => Self::decode(deployment, RequestKind::Upload, bytes),
            false => {
                let deployment = deployment.with_geometry(Geometry { row_count, section_rows: None })?;
                Self::decode(&deployment, RequestKind::Upload, bytes)
            }
        }
    }

    /// Checks the deployment, the version byte, the length and the kind.
    pub fn decode(deployment: &Deployment, kind: RequestKind, bytes: Bytes) -> Result<Self, Error> {
        Self::decode_layout(deployment, kind, |layout| layout, bytes)
    }

    /// Like [`Self::decode`], for the result of [`Self::get_stored_bytes`].
    pub fn decode_stored(deployment: &Deployment, kind: RequestKind, bytes: Bytes) -> Result<Self, Error> {
        Self::decode_layout(deployment, kind, Layout::omit_check_share, bytes)
    }

    /// The length selects the layout, so that a damaged byte fails the signature and does not make the upload malformed.
    fn decode_layout(
        deployment: &Deployment,
        kind: RequestKind,
        adjust_layout: fn(Layout) -> Layout,
        bytes: Bytes,
    ) -> Result<Self, Error> {
        Self::check_prefix(deployment, &bytes)?;
        let catalog = deployment.get_key_catalog(kind);
        let [layout, compact_layout] = [Layout::new(catalog, kind), Layout::new_compact(catalog)].map(adjust_layout);
        let is_compact = kind == RequestKind::Upload && bytes.len() == compact_layout.count_bytes();
        let request = Self::parse(if is_compact { compact_layout } else { layout }, bytes)?;
        if request.header.kind == kind { Ok(request) } else { Err(Error::WrongKind) }
    }

    /// Checks the length of an upload of wire version 2, which 0.3.0 or 0.4.0 has checked and stored.
    pub fn decode_version_2_upload(catalog: &Catalog, bytes: Bytes) -> Result<Self, Error> {
        Self::parse(Layout::new_version_2(catalog), bytes)
    }

    /// Returns the length of every upload of wire version 2.
    pub fn get_version_2_upload_length(catalog: &Catalog) -> usize {
        Layout::new_version_2(catalog).count_bytes()
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the encoding without the check share, which is what the helper receives and what both operators store.
    pub fn get_stored_bytes(&self) -> &[u8] {
        &self.bytes[..self.layout.omit_check_share().count_bytes()]
    }

    /// Returns the result of [`Self::locate_shared_levels`] for this request's geometry. It is empty in a compact upload.
    pub fn get_shared_levels(&self) -> Range<usize> {
        self.layout.levels_start..self.layout.levels_end
    }

    /// Fails unless the version of `record` has the geometry that this request names.
    pub fn check_geometry(&self, deployment: &Deployment, record: &VersionRecord) -> Result<(), Error> {
        let (expected, actual) =
            (deployment.decode_row_count(self.header.deployment_id)?, record.get_geometry(deployment).row_count);
        if actual == expected { Ok(()) } else { Err(Error::WrongGeometry { expected, actual }) }
    }

    /// Returns whether this is an upload with a [compact](duet_dpf::generate_compact_update) key, which has no shared levels.
    pub fn is_compact(&self) -> bool {
        self.layout.is_compact
    }

    /// Returns the header.
    pub fn get_header(&self) -> &RequestHeader {
        &self.header
    }

    /// Returns the ID under which the ledger lists this upload.
    pub fn get_upload_id(&self) -> UploadId {
        UploadId(self.message_id.truncate())
    }

    /// Returns the ID of the key that opens the share of `party`.
    pub fn get_key_id(&self, party: Party) -> SealingKeyId {
        match party {
            Party::Leader => self.header.leader_key_id,
            Party::Helper => self.header.helper_key_id,
        }
    }

    /// Checks that the header's device key signed the message ID, both sealed shares, and the check share if there is one.
    pub fn verify_signature(&self) -> Result<(), Error> {
        let (body, signature) = self.get_stored_bytes().split_at(self.layout.signed_end);
        let check_share = self.get_check_share();
        if !check_share.is_empty() && !body.ends_with(&hash_bytes(check_share).0) {
            return Err(Error::Signature(SignedContent::NAME));
        }
        let content =
            SignedContent { message_id: self.message_id, sealed_shares: &body[self.layout.public_share_end..] };
        self.header.device_key.verify(self.header.deployment_id, &content, &Signature::try_from_slice(signature)?)
    }

    /// Returns the update key of `party`. The leader's can be checked only if the request has its check share.
    pub fn open_update(&self, catalog: &Catalog, party: Party, key: &OpeningKey) -> Result<UpdateKey, Error> {
        let decode = if self.get_check_share().is_empty() { UpdateKey::decode_stored } else { UpdateKey::decode };
        Ok(decode(catalog, party, self.get_public_share(), &self.open_update_share(catalog, party, key)?)?)
    }

    /// Returns the secret share of `party`. It fails if [`Self::open_update`] does, and costs less.
    pub fn open_update_share(&self, catalog: &Catalog, party: Party, key: &OpeningKey) -> Result<Vec<u8>, Error> {
        let mut share = self.open_share(party, key)?;
        if self.bytes[0] != WIRE_VERSION {
            return Ok(share);
        }
        // A key of an earlier format has no range check, so no request of the current wire version may hold one.
        UpdateKey::check_public_share(catalog, self.get_public_share())?;
        if let (Party::Leader, Some(&secret)) = (party, share.last_chunk()) {
            share.truncate(ROOT_BYTES);
            share.extend(mask_check_share(&Secret(secret), self.get_check_share()));
        }
        Ok(share)
    }

    /// Returns the fetch key of `party` and, for the helper, the secret with which it masks its answer.
    pub fn open_fetch(
        &self,
        catalog: &Catalog,
        party: Party,
        key: &OpeningKey,
    ) -> Result<(FetchKey, Option<MaskSecret>), Error> {
        let plaintext = self.open_share(party, key)?;
        let (share, mask_secret) = match (party, plaintext.split_last_chunk()) {
            (Party::Helper, Some((share, secret))) => (share, Some(MaskSecret::new(Secret(*secret), self.message_id))),
            _ => (&plaintext[..], None),
        };
        Ok((FetchKey::decode(catalog, party, self.get_public_share(), share)?, mask_secret))
    }

    fn parse(layout: Layout, bytes: Bytes) -> Result<Self, Error> {
        check_length("the request", layout.count_bytes(), bytes.len())?;
        let header = RequestHeader::deserialize(&mut &bytes[1..])?;
        let message_id = compute_message_id(&bytes[..layout.public_share_end]);
        Ok(Self { bytes, header, layout, message_id })
    }

    fn seal(
        deployment: &Deployment,
        keys: &SealingKeys,
        device_key: &SigningKey,
        (kind, class, version): (RequestKind, UploadClass, Version),
        shares: &KeyShares,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<Self, Error> {
        let header = RequestHeader {
            kind,
            class,
            deployment_id: deployment.get_geometry_id(),
            device_key: device_key.get_public_key(),
            version,
            leader_key_id: keys.leader.value.id,
            helper_key_id: keys.helper.value.id,
        };
        let catalog = deployment.get_key_catalog(kind);
        let is_compact =
            kind == RequestKind::Upload && shares.public_share.len() == catalog.count_compact_public_bytes();
        let layout = if is_compact { Layout::new_compact(catalog) } else { Layout::new(catalog, kind) };
        let length = layout.count_bytes();
        let mut bytes = encode(&header);
        bytes.reserve_exact(length - bytes.len());
        bytes.extend_from_slice(&shares.public_share);
        let message_id = compute_message_id(&bytes);
        let (mut leader_share, mut check_share) = (shares.leader_share.clone(), Vec::new());
        if kind == RequestKind::Upload {
            let secret = Secret::generate(rng);
            check_share = mask_check_share(&secret, &leader_share.split_off(ROOT_BYTES.min(leader_share.len())));
            leader_share.extend_from_slice(&secret.0);
        }
        for (party, key, share) in
            [(Party::Leader, &keys.leader, &leader_share), (Party::Helper, &keys.helper, &shares.helper_share)]
        {
            let sealed = key.value.seal(share, &get_associated_data(bytes[0], party, message_id), rng);
            bytes.extend(sealed.map_err(|_| Error::Sealing(party))?);
        }
        if kind == RequestKind::Upload {
            bytes.extend(hash_bytes(&check_share).0);
        }
        check_length("the request", length, bytes.len() + SIGNATURE_BYTES + check_share.len())?;
        let content = SignedContent { message_id, sealed_shares: &bytes[layout.public_share_end..] };
        let signature = device_key.sign(header.deployment_id, &content);
        bytes.extend(signature.0);
        bytes.extend(check_share);
        Ok(Self { bytes: bytes.into(), header, layout, message_id })
    }

    /// Returns the part of the key that both operators read.
    pub fn get_public_share(&self) -> &[u8] {
        &self.bytes[PREFIX_BYTES..self.layout.public_share_end]
    }

    fn get_check_share(&self) -> &[u8] {
        &self.bytes[self.get_stored_bytes().len()..]
    }

    fn open_share(&self, party: Party, key: &OpeningKey) -> Result<Vec<u8>, Error> {
        let range = match party {
            Party::Leader => self.layout.public_share_end..self.layout.leader_share_end,
            Party::Helper => self.layout.leader_share_end..self.layout.helper_share_end,
        };
        key.open(&self.bytes[range], &get_associated_data(self.bytes[0], party, self.message_id))
            .map_err(|_| Error::Sealing(party))
    }
}

/// An upload of wire version 1, which 0.2.2 or an earlier release checked, stored and listed. It is only ever evaluated.
pub struct LegacyUpload(Request);

impl LegacyUpload {
    /// Returns the length of every such upload.
    pub fn get_length(catalog: &Catalog) -> usize {
        Layout::new_legacy(catalog).count_bytes()
    }

    /// Checks the length.
    pub fn decode(catalog: &Catalog, bytes: Bytes) -> Result<Self, Error> {
        Request::parse(Layout::new_legacy(catalog), bytes).map(Self)
    }

    /// See [`Request::get_key_id`].
    pub fn get_key_id(&self, party: Party) -> SealingKeyId {
        self.0.get_key_id(party)
    }

    /// Returns the update key of `party`.
    pub fn open_update(&self, catalog: &Catalog, party: Party, key: &OpeningKey) -> Result<LegacyUpdateKey, Error> {
        Ok(LegacyUpdateKey::decode(catalog, party, self.0.get_public_share(), &self.0.open_share(party, key)?)?)
    }
}

/// The offsets at which the parts of a request end.
#[derive(Clone, Copy)]
struct Layout {
    levels_start: usize,
    levels_end: usize,
    public_share_end: usize,
    leader_share_end: usize,
    helper_share_end: usize,
    /// The signature follows. An upload has the hash of its check share before it.
    signed_end: usize,
    check_share_bytes: usize,
    is_compact: bool,
}

impl Layout {
    fn new(catalog: &Catalog, kind: RequestKind) -> Self {
        let Range { start: levels_start, end: levels_end } = Request::locate_shared_levels(catalog);
        Self { levels_start, levels_end, ..Self::from_kind(catalog, kind) }
    }

    fn from_kind(catalog: &Catalog, kind: RequestKind) -> Self {
        if kind != RequestKind::Upload {
            let secret_bytes = catalog.fetch_secret_bytes();
            return Self::from_lengths(catalog.fetch_public_bytes(), secret_bytes, secret_bytes + size_of::<Secret>());
        }
        Self::new_upload(catalog, catalog.update_public_bytes())
    }

    fn new_compact(catalog: &Catalog) -> Self {
        let start = Request::locate_shared_levels(catalog).start;
        Self {
            levels_start: start,
            levels_end: start,
            is_compact: true,
            ..Self::new_upload(catalog, catalog.count_compact_public_bytes())
        }
    }

    /// The leader stores only uploads whose key has the version byte of its length.
    fn for_stored_upload(catalog: &Catalog, bytes: &[u8]) -> Self {
        match bytes.get(PREFIX_BYTES) {
            Some(&COMPACT_FORMAT_VERSION) => Self::new_compact(catalog).omit_check_share(),
            _ => Self::new(catalog, RequestKind::Upload).omit_check_share(),
        }
    }

    fn new_upload(catalog: &Catalog, public_bytes: usize) -> Self {
        let layout = Self::from_lengths(public_bytes, ROOT_BYTES + size_of::<Secret>(), ROOT_BYTES);
        Self {
            signed_end: layout.signed_end + size_of::<Digest>(),
            check_share_bytes: catalog.update_secret_bytes(Party::Leader) - ROOT_BYTES,
            ..layout
        }
    }

    fn new_version_2(catalog: &Catalog) -> Self {
        let [leader_bytes, helper_bytes] = [Party::Leader, Party::Helper].map(UpdateKey::count_version_2_secret_bytes);
        Self::from_lengths(UpdateKey::count_version_2_public_bytes(catalog), leader_bytes, helper_bytes)
    }

    fn new_legacy(catalog: &Catalog) -> Self {
        let [leader_bytes, helper_bytes] = [Party::Leader, Party::Helper].map(LegacyUpdateKey::count_secret_bytes);
        Self::from_lengths(LegacyUpdateKey::count_public_bytes(catalog), leader_bytes, helper_bytes)
    }

    fn from_lengths(public_bytes: usize, leader_bytes: usize, helper_bytes: usize) -> Self {
        let public_share_end = PREFIX_BYTES + public_bytes;
        let leader_share_end = public_share_end + leader_bytes + SEALING_OVERHEAD_BYTES;
        let helper_share_end = leader_share_end + helper_bytes + SEALING_OVERHEAD_BYTES;
        Self {
            levels_start: PREFIX_BYTES,
            levels_end: PREFIX_BYTES,
            public_share_end,
            leader_share_end,
            helper_share_end,
            signed_end: helper_share_end,
            check_share_bytes: 0,
            is_compact: false,
        }
    }

    fn omit_check_share(self) -> Self {
        Self { check_share_bytes: 0, ..self }
    }

    fn count_bytes(&self) -> usize {
        self.signed_end + SIGNATURE_BYTES + self.check_share_bytes
    }
}

#[derive(BorshSerialize)]
struct SignedContent<'a> {
    message_id: Digest,
    sealed_shares: &'a [u8],
}

impl Signable for SignedContent<'_> {
    const DOMAIN: Domain = Domain::RequestSignature;
    const NAME: &'static str = "request";
}

/// Adds or removes the mask. `secret` is random, and masks nothing else.
fn mask_check_share(secret: &Secret, share: &[u8]) -> Vec<u8> {
    let mut masked = vec![0; share.len()];
    blake3::Hasher::new_keyed(&secret.0).finalize_xof().fill(&mut masked);
    duet_dpf::add_answer(&mut masked, share);
    masked
}

/// `prefix` is the request up to the end of the public share, which holds the key's random nonce.
fn compute_message_id(prefix: &[u8]) -> Digest {
    hash_value(Domain::Message, &hash_bytes(prefix))
}

/// The message ID covers the header, so this binds a share to the deployment, the kind, the device and the role.
fn get_associated_data(wire_version: u8, party: Party, message_id: Digest) -> Vec<u8> {
    [&[wire_version, (party == Party::Helper).into()][..], &message_id.0].concat()
}
