use panorelay_proto::sample;

use super::*;

#[test]
fn a_refusal_drops_the_frames_only_of_a_first_take_whose_token_is_wrong() {
    let cases = [(1, Reason::Denied, 0), (1, Reason::Ended, 1), (2, Reason::Denied, 1)];
    for (takes, reason, kept) in cases {
        let config = |id| Config {
            entries: Vec::new(),
            call: "hall".parse().unwrap(),
            token: String::new(),
            take: panorelay_proto::take::Take { id, ..sample::take() },
            secret: Default::default(),
            record: RecordMode::Fit,
            stream: None,
        };
        let (now, net, id) = (Time(0), &mut sample::Wire(0), sample::take().id);
        let mut camera = Camera::new(now, config(panorelay_proto::unit::TakeId(id.0 + 1 - takes)));
        if takes > 1 {
            camera.begin(now, config(id), net);
        }
        camera.push(now, [Arc::new(sample::unit(panorelay_proto::unit::Track::BASE, 0))]);
        camera.on_final_refusal(now, Refusal::new(reason, ""), net);
        assert_eq!(camera.unsaved().in_memory, kept, "{takes} {reason:?}");
    }
}
