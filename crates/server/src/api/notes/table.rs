//! Notes as CSV, for a spreadsheet.

use std::borrow::Cow;
use std::time::{Duration, UNIX_EPOCH};

use super::shown::Shown;

/// Without this, Excel reads the file in the machine's own code page.
const BYTE_ORDER_MARK: &str = "\u{feff}";
const COLUMNS: [&str; 14] = [
    "id",
    "time",
    "author",
    "viewer",
    "text",
    "recording",
    "take",
    "at_s",
    "yaw_deg",
    "pitch_deg",
    "has_snapshot",
    "has_photo",
    "changed",
    "link",
];

/// A spreadsheet would run a cell that begins like a formula, unless an apostrophe goes before it (CWE-1236).
fn as_text(text: &str) -> Cow<'_, str> {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
    if is_formula { format!("'{text}").into() } else { text.into() }
}

fn date(ms: u64) -> String {
    // The formatter has no years beyond 9999.
    let since = Duration::from_millis(ms).min(Duration::from_secs(253_402_300_799));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since).to_string()
}

pub fn csv(notes: &[Shown]) -> csv::Result<Vec<u8>> {
    let mut builder = csv::WriterBuilder::new();
    // In many countries a spreadsheet splits at semicolons, so text is quoted whatever it has.
    builder.terminator(csv::Terminator::CRLF).quote_style(csv::QuoteStyle::NonNumeric);
    let mut table = builder.from_writer(Vec::from(BYTE_ORDER_MARK));
    table.write_record(COLUMNS)?;
    for it in notes {
        table.serialize((
            (&it.id, date(it.time_ms)),
            (as_text(&it.author), it.viewer.as_deref().map(as_text), as_text(&it.text)),
            (it.recording, it.take, it.at_s, it.yaw_deg, it.pitch_deg),
            (it.has_snapshot, it.has_photo, date(it.changed_ms), &it.link),
        ))?;
    }
    table.into_inner().map_err(|it| it.into_error().into())
}
