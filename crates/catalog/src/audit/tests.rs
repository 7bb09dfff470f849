use panorelay_store::MemoryStore;

use super::*;

#[test]
fn a_tombstone_does_not_wait_for_a_relay_whose_release_cannot_report_it() {
    for reports_tombstones in [false, true] {
        let (mut store, mut roster) = (MemoryStore::default(), Roster::default());
        let relay = RelayRecord { disk: Some(1), reports_tombstones, ..RelayRecord::default() };
        store.transact(&roster.write([(RelayId(1), relay)])).unwrap();
        let ops = vec![roster.refresh()];
        roster.absorb(&Results::new(ops.clone(), store.transact(&ops).unwrap())).unwrap();

        let config = &Config { replicas: 3, ..Config::default() };
        let (ages, followed_since) = (&Ages::default(), Revision::ABSENT);
        let context = Context { sent_at: Time(0), config, roster: &roster, ages, followed_since };
        let manifest = Manifest::new("hall".parse().unwrap(), panorelay_proto::sample::take());
        let mut record = Record::new(&manifest.take, "");
        record.delete(None);
        let is_short = PageWork::default().spread_tombstone(&manifest.key(), &record, &context);
        assert_eq!(is_short, reports_tombstones);
    }
}
