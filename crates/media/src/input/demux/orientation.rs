//! H.264's display orientation message (sections D.1.27 and D.2.27). Encoders put it only in keyframes,
//! some after the slices, and ffmpeg turns only a picture that it precedes. So the demuxers repeat it.

const SEI: u8 = 6;
const DISPLAY_ORIENTATION: usize = 47;

/// If an SEI unit says how pictures are turned: a unit that says only that, or none if they are upright.
pub fn stated_in(unit: &[u8]) -> Option<Option<Vec<u8>>> {
    let message = message_in(unit.strip_prefix(&[SEI])?)?;
    // The first bit cancels. Only an upright picture's message has two zeros that would need escaping.
    let is_turned = message.first_chunk().is_some_and(|&it| i16::from_be_bytes(it) > 0);
    let head = [SEI, DISPLAY_ORIENTATION as u8, message.len() as u8];
    Some(is_turned.then(|| [&head, &message[..], &[0x80]].concat()))
}

/// The orientation among the messages of an SEI unit (section 7.3.2.3.1).
fn message_in(escaped: &[u8]) -> Option<Vec<u8>> {
    let is_escape = |at: usize| escaped[..=at].ends_with(&[0, 0, 3]);
    let mut bytes = (0..escaped.len()).filter(|&at| !is_escape(at)).map(|at| escaped[at]);
    loop {
        let [kind, len] = [(); 2].map(|()| {
            let (full, last) = bytes.by_ref().enumerate().find(|&(_, byte)| byte != 255)?;
            Some(255 * full + usize::from(last))
        });
        let message = Vec::from_iter(bytes.by_ref().take(len?));
        if kind? == DISPLAY_ORIENTATION {
            return Some(message).filter(|it| it.len() <= 8);
        }
    }
}
