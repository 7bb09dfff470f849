//! Keeps the start of a pipe, so that ffmpeg can open it a second time.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

/// Several times what ffmpeg studies before it decodes anything.
const MAX_KEPT_BYTES: usize = 32 << 20;
const SOCKET_SCHEME: &str = "unix:";
const STANDARD_INPUT: [&str; 4] = ["-", "pipe:", "pipe:0", "/dev/stdin"];

/// Is given a pipe's bytes as they are read, and None once it is given no more.
type Tap = Box<dyn Fn(Option<&[u8]>) + Send>;

/// The standard input, a named pipe, or a local socket that is listening.
pub struct Pipe {
    name: String,
    /// None until it is first read, since opening a named pipe waits for its writer.
    source: Mutex<Option<File>>,
    kept: Mutex<Vec<u8>>,
    max_kept_bytes: AtomicUsize,
    tap: Mutex<Option<Tap>>,
    /// How many readers it has had. Only the last is fed.
    readers: AtomicUsize,
}

impl Pipe {
    /// None if an input of this name is something else.
    pub fn named(name: &str) -> Option<Arc<Self>> {
        let is_named_pipe = Path::new(name).metadata().is_ok_and(|it| it.file_type().is_fifo());
        let socket = name.strip_prefix(SOCKET_SCHEME).and_then(|it| Path::new(it).metadata().ok());
        let is_socket = socket.is_some_and(|it| it.file_type().is_socket());
        (is_named_pipe || is_socket || STANDARD_INPUT.contains(&name))
            .then(|| Self::new(name, None))
    }

    /// One that gives a file's bytes.
    pub fn of_file(file: File) -> Arc<Self> {
        Self::new("", Some(file))
    }

    fn new(name: &str, source: Option<File>) -> Arc<Self> {
        let ((kept, tap, readers), max_kept_bytes) = (Default::default(), usize::MAX.into());
        Arc::new(Self {
            name: name.into(),
            source: source.into(),
            kept,
            max_kept_bytes,
            tap,
            readers,
        })
    }

    /// Has its start go to a `tap` too, in place of any earlier one.
    pub fn tap(&self, tap: Tap) {
        let kept = self.kept();
        *self.tap.lock().expect("nothing panics with it") = Some(tap);
        self.pass_on(&kept, 0);
    }

    /// Gives the tap what is `kept` from some byte on.
    fn pass_on(&self, kept: &[u8], from: usize) {
        let mut tap = self.tap.lock().expect("nothing panics with it");
        let is_short = kept.len() < MAX_KEPT_BYTES;
        tap.iter().for_each(|tap| tap(is_short.then(|| &kept[from..])));
        tap.take_if(|_| !is_short);
    }

    /// Its first bytes.
    pub fn kept(&self) -> MutexGuard<'_, Vec<u8>> {
        self.kept.lock().expect("nothing panics with it")
    }

    /// Whether all that has been read of it is kept.
    pub fn can_rewind(&self) -> bool {
        self.kept().len() < self.max_kept_bytes.load(Ordering::Relaxed)
    }

    /// Has it keep only a little more. Until then it keeps all that is read. False if it cannot rewind.
    pub fn limit_keeping(&self) -> bool {
        let kept = self.kept();
        let can_rewind = kept.len() < self.max_kept_bytes.load(Ordering::Relaxed);
        if can_rewind {
            self.max_kept_bytes.store(kept.len() + MAX_KEPT_BYTES, Ordering::Relaxed);
        }
        can_rewind
    }

    /// Has a thread give a reader all of it from the first byte, until either ends or it has another.
    pub fn feed(self: Arc<Self>, reader: impl Write + Send + 'static) {
        let nth = self.readers.fetch_add(1, Ordering::Relaxed) + 1;
        std::thread::spawn(move || self.copy_to(reader, nth));
    }

    fn copy_to(&self, mut decoder: impl Write, nth: usize) -> io::Result<()> {
        let (mut fed, mut buffer) = (0, vec![0; 64 << 10]);
        loop {
            let unfed = self.kept()[fed..].to_vec();
            decoder.write_all(&unfed)?;
            fed += unfed.len();
            let mut source = self.source.lock().expect("nothing panics with it");
            if self.readers.load(Ordering::Relaxed) != nth {
                return Ok(());
            }
            if fed < self.kept().len() {
                // The last decoder's thread has read more meanwhile.
                continue;
            }
            let opened = source.take().map_or_else(|| self.open(), Ok)?;
            let source = source.insert(opened);
            if !self.can_rewind() {
                // Behind `dyn`, the copy is no `splice`. That would lock the decoder's pipe for as long as
                // a socket is silent, and the decoder could then neither read nor be killed.
                return io::copy(source, &mut decoder as &mut dyn Write).map(drop);
            }
            match source.read(&mut buffer)? {
                0 => return Ok(()),
                len => {
                    let mut kept = self.kept();
                    kept.extend(&buffer[..len]);
                    self.pass_on(&kept, kept.len() - len);
                }
            }
        }
    }

    fn open(&self) -> io::Result<File> {
        if let Some(path) = self.name.strip_prefix(SOCKET_SCHEME) {
            return Ok(OwnedFd::from(UnixStream::connect(path)?).into());
        }
        match STANDARD_INPUT.contains(&self.name.as_str()) {
            true => Ok(io::stdin().as_fd().try_clone_to_owned()?.into()),
            false => File::open(&self.name),
        }
    }
}
