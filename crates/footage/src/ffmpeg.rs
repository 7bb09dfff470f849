//! Raw pictures into and out of an ffmpeg process.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use panorelay_media::{Error, Picture, Size};

/// A running ffmpeg, which is killed when dropped.
struct Process {
    child: Child,
    stderr: File,
}

impl Process {
    fn spawn(configure: impl FnOnce(&mut Command)) -> Result<Self, Error> {
        let (mut command, stderr) = (Command::new("ffmpeg"), tempfile::tempfile()?);
        command.args(["-nostdin", "-y", "-loglevel", "error"]).stderr(stderr.try_clone()?);
        configure(&mut command);
        let child = command.spawn().map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::NoFfmpeg,
            _ => error.into(),
        })?;
        Ok(Self { child, stderr })
    }

    /// Closes its input and waits for it. The error holds ffmpeg's own words.
    fn finish(&mut self) -> Result<(), Error> {
        if self.child.wait()?.success() {
            return Ok(());
        }
        let mut words = String::new();
        self.stderr.rewind()?;
        self.stderr.read_to_string(&mut words)?;
        Err(Error::Ffmpeg(words.lines().take(3).collect::<Vec<_>>().join("; ")))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if it has ended already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The pictures of a file, decoded by ffmpeg and passed on as YUV4MPEG2.
pub struct Reader {
    process: Process,
    output: BufReader<ChildStdout>,
    pub size: Size,
    pub fps: f64,
}

impl Reader {
    /// Starts decoding, through an ffmpeg filter if one is given.
    pub fn open(path: &Path, filter: Option<&str>) -> Result<Self, Error> {
        let mut process = Process::spawn(|command| {
            command.args(["-threads", "2", "-i"]).arg(path).args(["-map", "0:v:0"]);
            command.args(filter.iter().flat_map(|filter| ["-vf", filter]));
            command.args(["-fps_mode", "passthrough", "-pix_fmt", "yuv420p"]);
            command.args(["-f", "yuv4mpegpipe", "pipe:1"]).stdout(Stdio::piped());
        })?;
        let mut output = BufReader::new(process.child.stdout.take().expect("piped above"));
        let mut header = String::new();
        output.read_line(&mut header)?;
        let Some((size, fps)) = parse_header(&header) else {
            process.finish()?;
            return Err(Error::Unreadable("it has no pictures".into()));
        };
        Ok(Self { process, output, size, fps })
    }

    /// Fills `picture`, which has this reader's size, with the next frame. False at the end.
    pub fn read(&mut self, picture: &mut Picture) -> Result<bool, Error> {
        if self.output.read_line(&mut String::new())? == 0 {
            return self.process.finish().map(|()| false);
        }
        self.output.read_exact(picture.bytes_mut())?;
        Ok(true)
    }
}

/// The size and frame rate in a line such as `YUV4MPEG2 W1920 H960 F30000:1001 Ip`.
fn parse_header(line: &str) -> Option<(Size, f64)> {
    let field = |tag| line.split_whitespace().skip(1).find_map(|word| word.strip_prefix(tag));
    let size = Size { width: field('W')?.parse().ok()?, height: field('H')?.parse().ok()? };
    let (frames, seconds) = field('F')?.split_once(':')?;
    Some((size, frames.parse::<f64>().ok()? / seconds.parse::<f64>().ok()?))
}

/// Encodes pictures of one size into a file, with these options for ffmpeg's encoder.
pub fn encode<'a>(
    mut pictures: impl Iterator<Item = &'a Picture>,
    size: Size,
    fps: f64,
    options: &str,
    path: &Path,
) -> Result<(), Error> {
    let mut process = Process::spawn(|command| {
        command.args(["-f", "rawvideo", "-pix_fmt", "yuv420p", "-s", &size.to_string()]);
        command.args(["-r", &fps.to_string(), "-i", "pipe:0"]).stdin(Stdio::piped());
        command.args(options.split_whitespace()).arg(path);
    })?;
    let input = process.child.stdin.as_mut().expect("piped above");
    let written = pictures.try_for_each(|picture| input.write_all(picture.bytes()));
    // If ffmpeg has failed, its words say more than the broken pipe.
    process.finish()?;
    Ok(written?)
}
