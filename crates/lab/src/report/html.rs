//! `report.html`: one file, with no script and nothing to fetch.

use super::data::{Report, Sample};
use super::plot;
use super::tables::{self, Table, percent};

/// The whole page.
pub fn page(report: &Report) -> String {
    let (name, heading) = (escape(&report.name), escape(&report.heading()));
    let (style, verdict) = (include_str!("report.css"), report.verdict());
    let state = match report.exit_code() {
        0 if report.guards.failed().is_empty() => "good",
        0 => "doubtful",
        _ => "bad",
    };
    let kinds = if report.turns.storm.count > 0 { 3 } else { 2 };
    let distribution = figure(
        "Turns not yet sharp, after each time. The goal is to reach the green corner",
        &[("first", "all"), ("second", "large"), ("third", "storm")][..kinds],
        &plot::distribution(&report.distribution),
    );
    let tables: String = tables::all(report).iter().map(table).collect();
    let views = super::picture::html(&report.side_by_side);
    let (cards, sample) = (cards(report), report.sample.as_ref().map(sample).unwrap_or_default());
    format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name} · panorelay</title>
<style>{style}</style>
<header><p>panorelay report</p><h1>{name}</h1><p>{heading}</p></header>
<p class="verdict {state}">{verdict}</p>
<div class="cards">{cards}</div>
<section>{distribution}</section>
<div class="tables">{tables}</div>
{views}{sample}
</html>
"#
    )
}

fn cards(report: &Report) -> String {
    let all = report.turns.all;
    let broken: u64 = report.violations.counts().iter().map(|(_, count)| count).sum();
    let cards = [
        (percent(all.within_150ms), format!("of {} turns within 150 ms", all.count)),
        (format!("{} ms", all.p99_ms), "turn-to-sharp at p99".into()),
        (format!("{:.0} ms", report.eye.stall_ms_per_min), "stall for each minute".into()),
        (format!("{} ms", report.longest_freeze_ms), "longest freeze".into()),
        (broken.to_string(), "violations of a promise".into()),
    ];
    cards.map(|(value, label)| format!("<section><b>{value}</b>{label}</section>")).concat()
}

fn sample(sample: &Sample) -> String {
    let levels = [("grade1", "low"), ("grade2", "middle"), ("grade3", "top")];
    let turns =
        [("first", "yaw"), ("second", "pitch"), ("prompt", "turn in time"), ("late", "late turn")];
    let rates = [("first", "true rate"), ("grade1", "received"), ("second", "relay's estimate")];
    let figures = [
        figure(
            "Link, Mbit/s",
            &rates[..if sample.estimates.is_empty() { 2 } else { 3 }],
            &plot::rates(sample),
        ),
        figure("Gaze", &turns, &plot::gaze(sample)),
        figure(
            "Level of the focus",
            &[("grade2", "displayed"), ("second", "owed")],
            &plot::focus(sample),
        ),
        figure("Level of each tile", &levels, &plot::tiles(sample)),
    ];
    let viewer = sample.viewer;
    format!(
        "<section><h2>Viewer {viewer}, who turned most often</h2>{}</section>",
        figures.concat()
    )
}

fn figure(caption: &str, keys: &[(&str, &str)], svg: &str) -> String {
    let keys =
        keys.iter().map(|(class, name)| format!(r#"<span><i class="{class}"></i>{name}</span>"#));
    let keys: String = keys.collect();
    format!("<figure><figcaption><b>{caption}</b>{keys}</figcaption>{svg}</figure>")
}

fn table(table: &Table) -> String {
    let headings: String = table.headings.iter().map(|text| format!("<th>{text}</th>")).collect();
    let rows = table.rows.iter().map(|row| {
        let cells: String =
            row.cells.iter().map(|text| format!("<td>{}</td>", escape(text))).collect();
        format!("<tr{}>{cells}</tr>", if row.bad { r#" class="bad""# } else { "" })
    });
    let rows: String = rows.collect();
    let wide = if table.headings.len() > 5 { r#" class="wide""# } else { "" };
    format!("<section{wide}><table><tr>{headings}</tr>{rows}</table></section>")
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
