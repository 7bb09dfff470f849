//! Text files that operators type: members, keys and settings.

use std::path::Path;
use std::{fs, io};

/// The text of a file in UTF-8, or in UTF-16 with a byte order mark, as Windows saves it.
pub fn read(path: &Path) -> io::Result<String> {
    let text = encoding_rs::UTF_8.decode(&fs::read(path)?).0.into_owned();
    // What another encoding does to a comment is harmless.
    let is_garbled =
        |line: &str| without_comment(line).contains([char::REPLACEMENT_CHARACTER, '\0']);
    if let Some((number, _)) = lines(&text).find(|(_, line)| is_garbled(line)) {
        let why = format!("line {number} is not in UTF-8: save the file in that encoding");
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    Ok(text)
}

/// The lines that are neither empty nor comments, trimmed, each after its number.
pub fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let lines = (1..).zip(text.lines().map(str::trim));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
}

/// A line up to its first `#` that follows white space.
pub fn without_comment(line: &str) -> &str {
    let mut before = line.match_indices('#').map(|(at, _)| &line[..at]);
    before.find(|it| it.ends_with(char::is_whitespace)).unwrap_or(line).trim_end()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entries(bytes: &[u8]) -> io::Result<Vec<(usize, String)>> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, bytes)?;
        let text = read(file.path())?;
        Ok(lines(&text).map(|(number, line)| (number, without_comment(line).into())).collect())
    }

    #[test]
    fn a_file_reads_the_same_however_windows_saved_it() {
        let text = "first#1\r\n\r\n  # Zoë's\r\nsecond\t# for Zoë";
        let marked = format!("\u{feff}{text}");
        for bytes in [
            Vec::from(text),
            Vec::from(&*marked),
            marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            text.chars().map(|it| it as u8).collect(),
        ] {
            assert_eq!(entries(&bytes).unwrap(), [(1, "first#1".into()), (4, "second".into())]);
        }
    }

    #[test]
    fn a_value_in_another_encoding_is_an_error_on_its_line() {
        let why = entries(b"# \xeb\nfolder = \"Zo\xeb\"\n").unwrap_err().to_string();
        assert!(why.starts_with("line 2 is not in UTF-8"), "{why}");
    }
}
