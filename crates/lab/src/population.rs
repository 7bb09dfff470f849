//! The cameras and viewers of a run, and when they come and go: a scenario and its seed, expanded.
//!
//! Each client draws from a random stream of its own, so its head and link can be made when it
//! joins, on any thread or machine, and adding a call to a scenario changes nobody in the calls
//! before it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use fastrand::Rng;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::head::Head;
use crate::link::{Curve, Link};
use crate::scenario::{self, BadInput, Calls, Scenario, moment};
use crate::trace::Trace;
use crate::trace_models;

const DEFAULT_LINK_MBPS: f64 = 25.0;
const DEFAULT_UPLINK_MBPS: f64 = 150.0;

/// The independent random stream for one purpose and one client of a run.
pub fn stream(seed: u64, purpose: &str, client: u64) -> Rng {
    // SplitMix64's finaliser: neighbouring inputs give unrelated outputs.
    let mix = |state: u64, word: u64| {
        let x = (state ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    Rng::with_seed(purpose.bytes().map(u64::from).chain([client]).fold(mix(0, seed), mix))
}

/// Everyone in a run.
#[derive(Debug)]
pub struct Population {
    /// The scenario that was expanded.
    pub scenario: Scenario,
    /// The calls, by their numbers.
    pub calls: Vec<Call>,
    /// The viewers, by their numbers: call by call, and within a call in the order of joining.
    pub viewers: Vec<Viewer>,
    /// The viewers behind each shared link, in order.
    pub shared_links: Vec<Vec<usize>>,
    /// The period in which each client's link is down altogether. Only the simulator can act on
    /// these.
    pub outages: BTreeMap<ClientId, Range<Time>>,
    heads: Folders<2>,
    links: Folders<1>,
}

/// A camera or a viewer, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClientId {
    /// The camera of this call.
    Camera(usize),
    /// This viewer.
    Viewer(usize),
}

/// One call and its camera, which runs from `start` to the end.
#[derive(Clone, Debug)]
pub struct Call {
    /// Which of the scenario's `[[calls]]` it is one of.
    pub group: usize,
    /// When its camera starts.
    pub start: Time,
    /// How many viewers it has at a time.
    pub slots: usize,
    /// The numbers of all who ever join it.
    pub viewers: Range<usize>,
}

/// One viewer's stay.
#[derive(Clone, Copy, Debug)]
pub struct Viewer {
    /// Its call's number.
    pub call: usize,
    /// Its place in [`Scenario::cohorts`].
    pub cohort: usize,
    /// When it first asks to join.
    pub join: Time,
    /// When it leaves; the run's end if it stays.
    pub leave: Time,
    /// Its place in [`Population::shared_links`], if it shares its link.
    pub shared_link: Option<usize>,
}

impl Population {
    /// Expands a scenario. `traces` is the folder under which its traces lie, if it names any.
    /// Without that folder, modelled heads and links stand in for them.
    pub fn new(scenario: Scenario, traces: Option<&Path>) -> Result<Self, BadInput> {
        scenario.check()?;
        let cohorts = || scenario.cohorts();
        let heads = Folders::load(
            traces,
            cohorts().map(|(_, cohort)| &cohort.head.traces),
            trace_models::heads,
        )?;
        let links = cohorts().flat_map(|(calls, cohort)| [&calls.camera.uplink, &cohort.link]);
        let links = Folders::load(traces, links.map(|link| &link.traces), trace_models::links)?;
        let (mut calls, mut viewers, mut first_cohort) = (Vec::new(), Vec::new(), 0);
        let mut shared_links = Vec::new();
        for (group, spec) in scenario.calls.iter().enumerate() {
            // For each cohort, the shared link that is being filled and how many more it takes.
            let mut filling = vec![(0, 0); spec.audience.len()];
            for _ in 0..spec.count {
                let (call, first) = (calls.len(), viewers.len());
                let rng = &mut stream(scenario.seed, "call", call as u64);
                let slots = draw_slots(spec, rng);
                let mut link_of_slot = vec![None; slots];
                for (join, leave, cohort, slot) in draw_stays(spec, slots, scenario.end(), rng) {
                    let shared = spec.audience[cohort].link.shared;
                    if shared > 1 && link_of_slot[slot].is_none() {
                        let (link, room) = &mut filling[cohort];
                        if *room == 0 {
                            (*link, *room) = (shared_links.len(), shared);
                            shared_links.push(Vec::new());
                        }
                        *room -= 1;
                        link_of_slot[slot] = Some(*link);
                    }
                    let (cohort, shared_link) = (first_cohort + cohort, link_of_slot[slot]);
                    if let Some(link) = shared_link {
                        shared_links[link].push(viewers.len());
                    }
                    viewers.push(Viewer { call, cohort, join, leave, shared_link });
                }
                let (start, viewers) = (moment(spec.start_s), first..viewers.len());
                calls.push(Call { group, start, slots, viewers });
            }
            first_cohort += spec.audience.len();
        }
        Ok(Self { scenario, calls, viewers, shared_links, outages: BTreeMap::new(), heads, links })
    }

    /// Whether the scenario names any recorded heads or links.
    pub fn names_traces(&self) -> bool {
        !self.heads.0.is_empty() || !self.links.0.is_empty()
    }

    /// What the scenario says of a call.
    pub fn spec(&self, call: usize) -> &Calls {
        &self.scenario.calls[self.calls[call].group]
    }

    /// What the scenario says of a viewer.
    pub fn cohort(&self, viewer: usize) -> &scenario::Cohort {
        let cohort = self.scenario.cohorts().nth(self.viewers[viewer].cohort);
        cohort.expect("the population was made from these cohorts").1
    }

    /// A viewer's budget, if it has one.
    pub fn budget(&self, viewer: usize) -> Option<Rate> {
        let (calls, cohort) = self.scenario.cohorts().nth(self.viewers[viewer].cohort)?;
        calls.budget(cohort)
    }

    /// Makes a viewer's head: the same each time.
    pub fn head(&self, viewer: usize) -> Head {
        let Viewer { call, join, leave, .. } = self.viewers[viewer];
        let chosen = &mut stream(self.scenario.seed, "storm", viewer as u64);
        let storms = self.scenario.storms().filter(|(_, storm)| storm.call == call);
        let mut storms: Vec<_> = storms.filter(|(_, storm)| chosen.f64() < storm.share).collect();
        storms.sort_by_key(|&(at, _)| at);
        let spec = &self.cohort(viewer).head;
        let rng = &mut stream(self.scenario.seed, "head", viewer as u64);
        Head::draw(spec, self.heads.get(&spec.traces), [join, leave], &storms, rng)
    }

    /// A viewer's field of view: the same each time.
    pub fn fov_deg(&self, viewer: usize) -> [f32; 2] {
        let rng = &mut stream(self.scenario.seed, "fov", viewer as u64);
        self.cohort(viewer).fov_deg.map(|deg| deg.draw(rng) as f32)
    }

    /// Makes a viewer's link: the same each time.
    ///
    /// On a shared link its rate is the viewer's true rate, which only the judge uses: packets go
    /// through the bottleneck of [`Self::shared_link`].
    pub fn link(&self, viewer: usize) -> Link {
        let Viewer { join, leave, shared_link, .. } = self.viewers[viewer];
        let rng = &mut stream(self.scenario.seed, "link", viewer as u64);
        let mut link = self.draw_link(viewer, [join, leave], rng);
        if let Some(shared) = shared_link {
            link.rate = self.share_of(shared, [join, leave]);
        }
        link.with_outage([join, leave], self.outage(ClientId::Viewer(viewer)))
    }

    /// Makes a shared link, for its bottleneck: the same each time.
    pub fn shared_link(&self, index: usize) -> Link {
        let first = self.shared_links[index][0];
        let rng = &mut stream(self.scenario.seed, "shared link", first as u64);
        self.draw_link(first, [Time(0), self.scenario.end()], rng)
    }

    fn draw_link(&self, viewer: usize, stay: [Time; 2], rng: &mut Rng) -> Link {
        let spec = &self.cohort(viewer).link;
        Link::draw(spec, DEFAULT_LINK_MBPS, self.links.get(&spec.traces), stay, rng)
    }

    /// A shared link's rate over the number present, during one viewer's stay.
    fn share_of(&self, index: usize, [join, leave]: [Time; 2]) -> Curve {
        let whole = self.shared_link(index).rate;
        let stays = self.shared_links[index].iter().map(|&viewer| &self.viewers[viewer]);
        let mut changes: Vec<_> = stays.clone().flat_map(|it| [it.join, it.leave]).collect();
        changes.extend(whole.steps([join, leave]).into_iter().map(|(from, _)| from));
        changes.retain(|at| (join..leave).contains(at));
        changes.sort();
        changes.dedup();
        let step = |at: Time| {
            let present = stays.clone().filter(|it| (it.join..it.leave).contains(&at)).count();
            (at, Rate(whole.at(at).0.0 / present as i64))
        };
        Curve::Steps(changes.into_iter().map(step).collect())
    }

    /// Makes a camera's uplink: the same each time.
    pub fn uplink(&self, call: usize) -> Link {
        let spec = &self.spec(call).camera.uplink;
        let stay = [self.calls[call].start, self.scenario.end()];
        let rng = &mut stream(self.scenario.seed, "uplink", call as u64);
        Link::draw(spec, DEFAULT_UPLINK_MBPS, self.links.get(&spec.traces), stay, rng)
            .with_outage(stay, self.outage(ClientId::Camera(call)))
    }

    /// When a client's link is down; empty if it never is.
    pub fn outage(&self, client: ClientId) -> Range<Time> {
        self.outages.get(&client).cloned().unwrap_or_default()
    }
}

/// The size of a call. With an exponent, the k-th size of the range has the weight k^-exponent.
fn draw_slots(spec: &Calls, rng: &mut Rng) -> usize {
    let (low, high) = (spec.viewers.low as usize, spec.viewers.high as usize);
    let Some(exponent) = spec.viewers_zipf else {
        return rng.u64(low as u64..=high as u64) as usize;
    };
    let weights = (low..=high).map(|slots| ((slots - low + 1) as f64).powf(-exponent));
    low + pick(weights, rng.f64())
}

/// Each viewer's join, leave, cohort and slot, in the order of joining.
fn draw_stays(
    spec: &Calls,
    slots: usize,
    end: Time,
    rng: &mut Rng,
) -> Vec<(Time, Time, usize, usize)> {
    let (mut stays, phase) = (Vec::new(), rng.f64());
    for slot in 0..slots {
        // Slots are dealt out evenly, so that even a small call has its cohorts' shares.
        let shares = spec.audience.iter().map(|cohort| cohort.share);
        let cohort = pick(shares, (slot as f64 + phase) / slots as f64);
        let mut join = moment(spec.start_s + spec.join_over_s * rng.f64());
        while join < end {
            let leave = spec.stay_s.map_or(end, |s| end.min(join + TimeDelta::secs(s.draw(rng))));
            stays.push((join, leave, cohort, slot));
            join = leave;
        }
    }
    stays.sort();
    stays
}

/// The index of the weight in which a point falls. The point is given as a share of all weights.
fn pick(weights: impl Iterator<Item = f64> + Clone, share: f64) -> usize {
    let mut left = share * weights.clone().sum::<f64>();
    let last = weights.clone().count() - 1;
    let passed = |weight: &f64| {
        left -= weight;
        left >= 0.0
    };
    weights.take_while(passed).count().min(last)
}

/// The folders of traces that a scenario names.
#[derive(Debug)]
struct Folders<const N: usize>(BTreeMap<String, Vec<Arc<Trace<N>>>>);

impl<const N: usize> Folders<N> {
    fn load<'a>(
        root: Option<&Path>,
        names: impl Iterator<Item = &'a Option<String>>,
        model: fn() -> Vec<Arc<Trace<N>>>,
    ) -> Result<Self, BadInput> {
        let mut folders = BTreeMap::new();
        for name in names.flatten() {
            if !folders.contains_key(name) {
                let traces = match root {
                    Some(root) => Trace::load_folder(&root.join(name))?,
                    None => model(),
                };
                folders.insert(name.clone(), traces);
            }
        }
        Ok(Self(folders))
    }

    fn get(&self, name: &Option<String>) -> &[Arc<Trace<N>>] {
        name.as_ref().map_or(&[], |name| &self.0[name])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn population(calls: &str) -> Population {
        let text = format!("name = 'x'\nduration_s = 60\n[[calls]]\n{calls}");
        Population::new(Scenario::parse(&text).unwrap(), None).unwrap()
    }

    #[test]
    fn churn_keeps_every_slot_filled_and_every_cohort_at_its_share() {
        let population = population(
            "viewers = 40\nstay_s = [5, 9]\naudience = [{share = 0.75}, {share = 0.25}]",
        );
        let at = moment(31.0);
        let present =
            population.viewers.iter().filter(|viewer| (viewer.join..viewer.leave).contains(&at));
        let cohorts: Vec<_> = present.map(|viewer| viewer.cohort).collect();
        assert_eq!((cohorts.len(), cohorts.iter().sum()), (40, 10));
        assert!(population.viewers.len() > 300);
    }

    #[test]
    fn a_shared_link_is_divided_among_those_present() {
        let population = population(
            "count = 3\nstay_s = [5, 9]\naudience = [{ link = { shared = 5, mbps = 60 } }]",
        );
        let is_present = |viewer: usize, at| {
            (population.viewers[viewer].join..population.viewers[viewer].leave).contains(&at)
        };
        let mbps = |at: Time| {
            let of_link = |viewers: &Vec<usize>| {
                let present = viewers.iter().filter(|&&viewer| is_present(viewer, at));
                present.map(|&viewer| population.link(viewer).rate.at(at).0.as_mbps()).collect()
            };
            population.shared_links.iter().map(of_link).collect::<Vec<Vec<_>>>()
        };
        assert_eq!(mbps(moment(31.0)), [vec![12.0; 5], vec![12.0; 5], vec![30.0; 2]]);
        let first =
            population.shared_links[0].iter().map(|&viewer| population.viewers[viewer].join).min();
        assert_eq!(mbps(first.unwrap())[0], [60.0]);
    }

    #[test]
    fn each_viewer_draws_its_field_of_view() {
        let population = population("audience = [{ fov_deg = [[40, 60], 80] }]");
        let ([one, height], [other, _]) = (population.fov_deg(0), population.fov_deg(1));
        assert!(one != other && (40.0..60.0).contains(&one) && height == 80.0);
    }

    #[test]
    fn every_scenario_of_the_repository_expands_without_traces() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let mut with_traces = 0;
        for path in paths.filter(|path| path.is_file()) {
            let population = Population::new(Scenario::load(&path).unwrap(), None).unwrap();
            with_traces += usize::from(population.names_traces());
        }
        assert!(with_traces > 10);
    }

    #[test]
    fn zipf_skews_sizes_toward_the_low_end() {
        let mean = |population: Population| {
            population.viewers.len() as f64 / population.calls.len() as f64
        };
        assert!((mean(population("count = 3000\nviewers = [4, 40]")) - 22.0).abs() < 0.6);
        assert!(mean(population("count = 3000\nviewers = [4, 40]\nviewers_zipf = 1.1")) < 12.0);
    }

    #[test]
    fn a_viewer_is_drawn_the_same_each_time_and_unlike_its_neighbour() {
        let population =
            population("[[calls.audience]]\nlink = { mbps = [3, 25], swing_s = [2, 5] }");
        let at = moment(20.0);
        let facts =
            |viewer| (population.head(viewer).gaze(at), population.link(viewer).rate.at(at));
        assert_eq!(facts(1), facts(1));
        assert!(facts(1).0 != facts(2).0 && facts(1).1 != facts(2).1);
    }
}
