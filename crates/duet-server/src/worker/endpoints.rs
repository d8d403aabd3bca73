//! The URLs that service discovery gives to a phone, and whether a phone can reach that service.

use axum::http::header::HOST;
use axum::http::request::Parts;
use duet_control::{EndpointState, WorkerDirectory, WorkerId, is_same_url};
use duet_protocol::http::Endpoint;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

/// Enough for a process with many phones to spread its load.
pub(super) const MAX_ENDPOINT_COUNT: usize = 32;

/// Learns where the operator's `endpoints` lead. The configuration does not tell a load balancer from a stopped worker.
pub(crate) struct EndpointMonitor {
    endpoints: Vec<String>,
    is_own_url_listed: bool,
    /// What the directories and the requests have shown.
    state: Mutex<EndpointState>,
}

impl EndpointMonitor {
    pub(super) fn new(endpoints: &[String], own_url: &str) -> Self {
        let is_own_url_listed = endpoints.iter().any(|url| is_same_url(url, own_url));
        Self { endpoints: endpoints.into(), is_own_url_listed, state: Mutex::default() }
    }

    pub(super) fn record_directory(&self, directory: &WorkerDirectory) {
        if directory.members.iter().any(|member| self.is_listed(&member.info.url)) {
            *self.state.lock() = EndpointState::OtherWorker;
        }
    }

    /// Records a request for `url`, which is no worker's own.
    pub(super) fn record_balancer_request(&self, url: &str) {
        if self.is_listed(url) {
            *self.state.lock() = EndpointState::ThisWorker;
        }
    }

    pub(super) fn get_state(&self) -> EndpointState {
        if self.is_own_url_listed { EndpointState::ThisWorker } else { *self.state.lock() }
    }

    fn is_listed(&self, url: &str) -> bool {
        self.endpoints.iter().any(|endpoint| is_same_url(endpoint, url))
    }
}

/// Returns the base URL of the request `head` if that URL is no worker's own, and so belongs to a load balancer.
pub(super) fn find_balancer_url(directory: &WorkerDirectory, head: &Parts) -> Option<String> {
    let authority = head.uri.authority().map(|authority| authority.as_str());
    let url = format!("https://{}", authority.or_else(|| head.headers.get(HOST)?.to_str().ok())?);
    (!directory.members.iter().any(|member| member.info.has_url(&url))).then_some(url)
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
    use duet_control::{Member, WorkerInfo, WorkerRole, WorkerState};

    use super::*;

    #[test]
    fn an_endpoint_leads_to_a_stopped_worker_until_a_request_arrives_through_it() {
        let (mut directory, url) = (crate::fixture::create_directory(1), "https://first.example");
        let endpoints = ["https://FIRST.example:443".to_owned()];
        assert_eq!(EndpointMonitor::new(&endpoints, url).get_state(), EndpointState::ThisWorker);
        let monitor = EndpointMonitor::new(&endpoints, "https://second.example");
        monitor.record_directory(&directory);
        assert_eq!(monitor.get_state(), EndpointState::Unknown);
        directory.members[0].info.url = url.into();
        monitor.record_directory(&directory);
        monitor.record_directory(&WorkerDirectory::default());
        monitor.record_balancer_request("https://unlisted.example");
        assert_eq!(monitor.get_state(), EndpointState::OtherWorker);
        monitor.record_balancer_request(url);
        assert_eq!(monitor.get_state(), EndpointState::ThisWorker);
    }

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
                    range: Default::default(),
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
