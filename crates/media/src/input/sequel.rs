//! Starts to read a stream, or a part of one, through its log.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::account::Account;
use super::decode::remux::Remuxed;
use super::demux::Container;
use super::ledger::{Ledger, ROUNDING_S};
use super::local::{Local, Supply};
use super::push::{Books, Remainder, TimedPieces, Window, undecoded};
use super::stream_log::{Cursor, Loan, LogSetup, Share, StreamLog};
use super::take::Sequel;
use crate::Lineage;

/// The pictures of a stream that one reader is to play, and where the frames end that it goes straight on from.
pub(super) struct Part {
    pub pictures_s: Range<f64>,
    pub resumes_s: Option<f64>,
}

impl Sequel {
    /// Starts to read a whole stream, as [`Push::probe_timed`](super::Push::probe_timed) does, and waits for none of it.
    pub fn of_stream(
        container: Container,
        stream: impl Read + Send + 'static,
        arrived: impl Fn() -> Option<Duration> + Send + 'static,
        log: Option<Arc<StreamLog>>,
    ) -> Self {
        Self::of_pieces(
            container,
            TimedPieces::new(container, Box::new(stream), Box::new(arrived)),
            log,
        )
    }

    /// The same for a file or a pipe.
    pub(super) fn of_local(local: Local, log: Option<Arc<StreamLog>>) -> Self {
        let (longest_gap_s, Local { container, supply, bytes }) = (local.longest_gap_s(), local);
        let pieces =
            TimedPieces::new(container, bytes, Box::new(|| None)).keeping_gaps(longest_gap_s);
        log.iter().for_each(|log| log.note_piped());
        let mut whole = Self::of_pieces(container, pieces, log);
        // A file's sound is played from its start, however late its pictures begin.
        whole.remainder.window.owed = (supply == Supply::File).then_some(i64::MIN);
        Self { supply, ..whole }
    }

    /// The same for an input that ffmpeg puts in MPEG-TS. It has a pace of its own if it `is_live`.
    pub(super) fn of_remuxed(
        Remuxed { bytes, sorting }: Remuxed,
        is_live: bool,
        log: Option<Arc<StreamLog>>,
    ) -> Self {
        let (container, began) = (Container::MpegTs, Instant::now());
        if is_live {
            let pieces =
                TimedPieces::new(container, bytes, Box::new(move || Some(began.elapsed())));
            return Self::of_pieces(container, pieces.sorting(sorting), log);
        }
        // Its gaps and its first sound are kept, as they would be without a log.
        let pieces = TimedPieces::new(container, bytes, Box::new(|| None))
            .keeping_gaps(f64::MAX)
            .sorting(sorting);
        log.iter().for_each(|log| log.note_piped());
        let mut whole = Self::of_pieces(container, pieces, log);
        whole.remainder.window.owed = Some(i64::MIN);
        Self { supply: Supply::Pipe, ..whole }
    }

    fn of_pieces(container: Container, pieces: TimedPieces, log: Option<Arc<StreamLog>>) -> Self {
        let log = log.unwrap_or_else(|| StreamLog::in_memory(LogSetup::default()));
        let (cursor, waiting) = log.receive_releasable(container, pieces);
        let stream = Lineage::of(log.setup().provenance);
        let all = Part { pictures_s: f64::MIN..f64::MAX, resumes_s: None };
        let whole = Self::of_part(container, cursor, log, stream, all);
        whole.account.waiting.get_or_init(|| waiting);
        whole
    }

    /// Starts to read a share that another process lends over a `link`, into a `log` of its own.
    pub fn of_link(share: &Share, link: impl Read + Send + 'static, log: Arc<StreamLog>) -> Self {
        Self::of_share(share, log.borrow(share, link), log)
    }

    /// A share that a log of this process lends.
    pub fn of_loan(loan: &Loan) -> Self {
        Self::of_share(loan.share(), loan.cursor(), loan.log().clone())
    }

    fn of_share(share: &Share, cursor: Cursor, log: Arc<StreamLog>) -> Self {
        let part = Part { pictures_s: share.pictures_s.clone(), resumes_s: share.resumes_s };
        Self::of_part(share.container, cursor, log, Lineage::of(share.setup.provenance), part)
    }

    pub(super) fn of_part(
        container: Container,
        cursor: Cursor,
        log: Arc<StreamLog>,
        stream: Lineage,
        Part { pictures_s, resumes_s }: Part,
    ) -> Self {
        let from_s = Some(pictures_s.start).filter(|&it| it > 0.0);
        let start = from_s.map_or(i64::MIN, |it| undecoded(it + ROUNDING_S));
        let books = Arc::new(Books::of(start..undecoded(pictures_s.end - ROUNDING_S)));
        cursor.tap().enter_in(&books);
        let mut ledger = Ledger::of_stream(stream.into());
        ledger.from_s = from_s;
        ledger.resumes_s = resumes_s;
        let remainder = Remainder::new(Window::new(container, cursor, books.clone()), 0, ledger);
        Self { remainder, account: Account::new(books, log), supply: Supply::Live }
    }

    /// Reads it to its end, into its account and its log, without decoding it.
    pub fn skip(mut self) {
        while self.remainder.window.cursor.next().is_some() {}
    }
}
