//! A deployment, a directory and requests for unit tests.

use duet_control::{Member, WorkerDirectory, WorkerInfo};
use duet_protocol::{
    Deployment, OperatorSecret, Parameters, Profile, Request, RequestHeader, RequestKind, Secret, Version, encode,
};

pub(crate) fn create_deployment() -> Deployment {
    let create_profile = |byte| {
        Profile::new(OperatorSecret::from_root(Secret([byte; 32])).derive_public_keys(), Parameters::new(1024, 1, 100))
    };
    Deployment::new(create_profile(1), create_profile(2)).unwrap()
}

pub(crate) fn create_directory(worker_count: usize) -> WorkerDirectory {
    let create_member = |index| {
        let info = WorkerInfo { address: format!("worker-{index}"), ..WorkerInfo::default() };
        Member {
            id: info.get_id(),
            info,
            weight: Member::MEDIAN_WEIGHT,
            state: Default::default(),
            role: Default::default(),
            range: Default::default(),
            has_space: true,
            is_out_of_space: false,
        }
    };
    let mut members: Vec<Member> = (0..worker_count).map(create_member).collect();
    members.sort_by_key(|member| member.id);
    WorkerDirectory { members }
}

/// Returns an upload that has a valid header with `version`, and zeros for its shares and its signature.
pub(crate) fn create_upload(deployment: &Deployment, version: u64) -> Request {
    let kind = RequestKind::Upload;
    let mut bytes = encode(&RequestHeader {
        class: duet_model::UploadClass::Undeclared,
        kind,
        deployment_id: deployment.get_id(),
        device_key: Default::default(),
        version: Version(version),
        leader_key_id: Default::default(),
        helper_key_id: Default::default(),
    });
    bytes.resize(Request::get_length(deployment.get_catalog(), kind), 0);
    Request::decode(deployment, kind, bytes.into()).unwrap()
}

/// Does the same as [`create_upload`], with the length and the version byte of a compact key.
pub(crate) fn create_compact_upload(deployment: &Deployment) -> Request {
    let (catalog, upload) = (deployment.get_catalog(), create_upload(deployment, 0));
    let mut bytes = upload.as_bytes().to_vec();
    bytes.truncate(bytes.len() - catalog.update_public_bytes() + catalog.count_compact_public_bytes());
    bytes[encode(upload.get_header()).len()] = duet_dpf::COMPACT_FORMAT_VERSION;
    Request::decode(deployment, RequestKind::Upload, bytes.into()).unwrap()
}
