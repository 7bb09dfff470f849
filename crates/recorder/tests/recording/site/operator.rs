//! What an operator does and sees.

use panorelay_catalog::admin::{Overview, took_effect};
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{ListRequest, ListSource, RecordedFrame, recorded_tracks};
use panorelay_proto::unit::Level;
use panorelay_reader::{
    Account, AdminClient, AdminError, Finding, Listing, Request, Task, read_archive_alone,
};
use panorelay_recorder::RecorderStatus;

use super::{OPERATOR, Site, take, unit};

impl Site {
    /// Carries out a request about the call, entering by the relays that are up.
    pub fn operate(&mut self, task: Task, token: &str) -> Result<Vec<Finding>, AdminError> {
        self.operate_on(self.key.call.clone(), task, token)
    }

    /// Like [`Self::operate`], about any call.
    pub fn operate_on(
        &mut self,
        call: CallName,
        task: Task,
        token: &str,
    ) -> Result<Vec<Finding>, AdminError> {
        self.begin_request(Some(call), task, token);
        self.end_request()
    }

    /// Like [`Self::operate`], about all calls.
    pub fn operate_on_all(&mut self, task: Task) -> Result<Vec<Finding>, AdminError> {
        self.begin_request(None, task, "");
        self.end_request()
    }

    /// Like [`Self::operate`], with a request that is changed first.
    pub fn operate_with(
        &mut self,
        task: Task,
        change: impl FnOnce(Request) -> Request,
    ) -> Result<Vec<Finding>, AdminError> {
        let request = change(self.request(Some(self.key.call.clone()), task, ""));
        self.operator = Some(AdminClient::new(self.now, request));
        self.end_request()
    }

    /// A request about the call, which enters by one relay.
    pub fn request_through(&self, relay: usize, task: Task) -> Request {
        let entries = vec![self.members[relay].recorder()];
        Request { entries, ..self.request(Some(self.key.call.clone()), task, "") }
    }

    /// Starts a request, which goes on while other things happen.
    pub fn start_request(&mut self, request: Request) {
        self.operator = Some(AdminClient::new(self.now, request));
    }

    /// What has come of it since this was last asked, or none once it is over.
    pub fn poll_request(&mut self) -> Option<Vec<Result<Finding, AdminError>>> {
        let operator = self.operator.as_mut().filter(|operator| !operator.is_done())?;
        Some(std::iter::from_fn(|| operator.poll(self.now, self.wires.of(OPERATOR))).collect())
    }

    fn begin_request(&mut self, call: Option<CallName>, task: Task, token: &str) {
        self.operator = Some(AdminClient::new(self.now, self.request(call, task, token)));
    }

    fn request(&self, call: Option<CallName>, task: Task, token: &str) -> Request {
        let is_up =
            |&relay: &usize| self.relays[relay].recorder.is_some() && self.reaches(OPERATOR, relay);
        let addresses = self.members.iter().map(|member| member.recorder());
        let entries = addresses.filter(|it| is_up(&it.port().into())).take(1).collect();
        Request { camera: self.camera, ..Request::new(entries, token.into(), call, task) }
    }

    fn end_request(&mut self) -> Result<Vec<Finding>, AdminError> {
        let (mut findings, began) = (Vec::new(), self.now);
        while let Some(operator) = self.operator.as_mut().filter(|operator| !operator.is_done()) {
            findings
                .extend(std::iter::from_fn(|| operator.poll(self.now, self.wires.of(OPERATOR))));
            self.step();
            assert!((self.now - began).as_secs() < 3600.0, "the request never ends");
        }
        findings.into_iter().collect()
    }

    /// Reads every copy of the take, and checks each frame against what the camera made.
    pub fn verify(&mut self) -> Account {
        self.verify_while(|_| {})
    }

    /// Like [`Self::verify`], with something that happens once it has begun.
    pub fn verify_while(&mut self, meanwhile: impl FnOnce(&mut Self)) -> Account {
        self.begin_request(Some(self.key.call.clone()), Task::Verify, "");
        meanwhile(self);
        let (mut account, mut last) = (None, None);
        for finding in self.end_request().unwrap() {
            match finding {
                Finding::Frame { frame: RecordedFrame { frame, units }, .. } => {
                    let tracks = recorded_tracks(&take(), Some(Level::Top));
                    assert_eq!(*units, tracks.map(|track| unit(track, frame)).collect::<Vec<_>>());
                    assert!(last.replace(frame) < Some(frame), "frames come in order");
                }
                Finding::Read(read) => account = Some(read),
                _ => {}
            }
        }
        account.expect("the take is known")
    }

    /// Reads the call from the archive, with no relay.
    pub fn read_archive_alone(&self) -> Vec<Finding> {
        let request = Request::new(Vec::new(), String::new(), None, Task::Fetch);
        let request = Request { camera: self.camera, ..request };
        let mut findings = Vec::new();
        let read = |key: &_, frame| self.archive.frame(key, frame).cloned();
        let keep = |finding| {
            findings.push(finding);
            Ok::<_, ()>(())
        };
        let takes =
            self.archive.takes(&ListRequest::new(ListSource::Archive, Some(self.key.call.clone())));
        read_archive_alone(takes, &request, read, keep).unwrap();
        findings
    }

    /// The listing of the call.
    pub fn listing(&mut self) -> Listing {
        match self.operate(Task::List, "").unwrap().remove(0) {
            Finding::Listed(listing) => listing,
            other => panic!("{other:?}"),
        }
    }

    pub fn status(&self, relay: usize) -> RecorderStatus {
        self.relays[relay].recorder.as_ref().unwrap().status()
    }

    /// Whether `panorelay status` would find nothing amiss with the recordings.
    pub fn is_status_clean(&mut self) -> bool {
        let is_clean = |it: RecorderStatus| it.is_registered && it.lacking_copy.is_empty();
        self.relays.iter().flat_map(|it| &it.recorder).map(|it| it.status()).all(is_clean)
            && self.overview().status().is_clean()
    }

    pub fn overview(&mut self) -> Overview {
        Overview::read(self.store.transact(&Overview::ops()).unwrap()).unwrap()
    }

    /// As `panorelay catalog remove-relay` does.
    pub fn remove_from_catalog(&mut self, relay: usize) {
        let ops = self.overview().remove_relay(RelayId(relay as u32)).unwrap();
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }

    /// As `panorelay catalog accept-loss` does.
    pub fn accept_losses(&mut self) {
        let ops = self.overview().accept_losses();
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }

    /// Empties the store, and has it restored. The operator names no relay, so they must remember each other.
    pub fn lose_catalog(&mut self) {
        let ids = self.overview().ids();
        self.store = Default::default();
        self.restore_catalog(&Vec::from_iter(ids), &[]);
    }

    /// As `panorelay catalog restore` does.
    pub fn restore_catalog(&mut self, ids: &[u64], relays: &[u32]) {
        let (ids, relays) =
            (ids.iter().copied().collect(), relays.iter().copied().map(RelayId).collect());
        let ops = self.overview().restore(&ids, &relays, [1, self.next_serial()]).unwrap();
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }

    /// As `panorelay catalog rebuild` does.
    pub fn rebuild_catalog(&mut self) {
        let ops = self.overview().rebuild(self.next_serial());
        assert!(took_effect(&self.store.transact(&ops).unwrap()));
    }
}
