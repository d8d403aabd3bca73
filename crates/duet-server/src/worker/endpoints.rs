//! The URLs that service discovery gives to a phone.

use axum::http::header::HOST;
use axum::http::request::Parts;
use duet_control::{Member, WorkerDirectory, WorkerId};
use duet_protocol::http::Endpoint;
use rand::seq::IndexedRandom;

/// Enough for a process with many phones to spread its load.
pub(super) const MAX_ENDPOINT_COUNT: usize = 32;

/// Returns the base URL of the request `head` if that URL is no worker's own, and so belongs to a load balancer.
pub(super) fn find_balancer_url(directory: &WorkerDirectory, head: &Parts) -> Option<String> {
    let authority = head.uri.authority().map(|authority| authority.as_str());
    let url = format!("https://{}", authority.or_else(|| head.headers.get(HOST)?.to_str().ok())?);
    let is_own_url =
        |member: &Member| member.info.url.trim_end_matches(":443").eq_ignore_ascii_case(url.trim_end_matches(":443"));
    (!directory.members.iter().any(is_own_url)).then_some(url)
}

/// Returns up to `count` distinct URLs of serving workers or, while only others have disk space, of those. That of `own_id` is
/// among them if it is one, so that the phone keeps its connection.
pub(super) fn sample_endpoints(directory: &WorkerDirectory, own_id: WorkerId, count: usize) -> Vec<Endpoint> {
    let members = directory.list_serving();
    // A worker with a full disk refuses uploads, but is better than none for fetches.
    // Serving workers store the first copy of every upload, so they can be full long before the evaluating ones.
    let lists = [members.clone(), directory.list_active()];
    let mut lists = lists.into_iter().map(|list| Vec::from_iter(list.into_iter().filter(|member| member.has_space)));
    let members = lists.find(|list| !list.is_empty()).unwrap_or(members);
    let own_member = members.iter().find(|member| member.id == own_id);
    let mut endpoints: Vec<Endpoint> = Vec::new();
    for member in own_member.into_iter().chain(members.sample(&mut rand::rng(), count)) {
        if endpoints.len() < count && endpoints.iter().all(|endpoint| endpoint.url != member.info.url) {
            endpoints.push(Endpoint { url: member.info.url.clone(), weight: member.weight });
        }
    }
    endpoints
}

#[cfg(test)]
mod tests {
    use duet_control::{WorkerInfo, WorkerRole, WorkerState};

    use super::*;

    #[test]
    fn phones_are_sent_to_an_evaluating_worker_only_while_it_alone_has_space() {
        for (spaces, expected) in
            [([true, true], "Serving"), ([false, true], "Evaluating"), ([false, false], "Serving")]
        {
            let create_member = |(role, has_space): (WorkerRole, bool)| {
                let info = WorkerInfo { url: format!("{role:?}"), ..WorkerInfo::default() };
                Member {
                    id: WorkerId(role as u64),
                    info,
                    weight: 1,
                    state: WorkerState::Active,
                    role,
                    has_space,
                    is_out_of_space: false,
                }
            };
            let members =
                [WorkerRole::Serving, WorkerRole::Evaluating].into_iter().zip(spaces).map(create_member).collect();
            let endpoints = sample_endpoints(&WorkerDirectory { members }, WorkerId(1), MAX_ENDPOINT_COUNT);
            assert_eq!(Vec::from_iter(endpoints.iter().map(|endpoint| &endpoint.url)), [expected]);
        }
    }
}
