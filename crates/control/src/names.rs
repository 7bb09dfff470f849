//! How a new call is named.

use panorelay_proto::call::CallName;

/// The most of a title that goes into a name, and so into the stream key that someone must type.
const MAX_STEM_LEN: usize = 12;

/// The names to try for a new call, in order. They depend only on the request, so a retry of it
/// comes upon the call that it has made.
pub fn names(prefix: &str, title: &str, request: &str) -> Vec<CallName> {
    let numbers = (2..10).map(|number| number.to_string());
    let unique = [6, 16].map(|digits| format!("-{request:.digits$}"));
    let (stem, ends) = (stem(title), [String::new()].into_iter().chain(numbers).chain(unique));
    ends.flat_map(|end| format!("{prefix}{stem}{end}").parse()).collect()
}

/// The first words of a title, in lower-case ASCII with hyphens.
fn stem(title: &str) -> String {
    let (title, mut stem) = (deunicode::deunicode(title), String::new());
    for word in title.split(|c: char| !c.is_ascii_alphanumeric()).filter(|word| !word.is_empty()) {
        if stem.is_empty() {
            stem = word[..word.len().min(MAX_STEM_LEN)].into();
        } else if stem.len() + word.len() < MAX_STEM_LEN {
            stem = format!("{stem}-{word}");
        } else {
            break;
        }
    }
    if stem.is_empty() { "call".into() } else { stem.to_ascii_lowercase() }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_is_short_and_plain_whatever_the_title() {
        let titles = ["Block B, third floor", "../../etc", "?!", "Reinforcements", "Büro Süd"];
        assert_eq!(titles.map(super::stem), ["block-b", "etc", "call", "reinforcemen", "buro-sud"]);
    }
}
