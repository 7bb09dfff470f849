//! Software prefetching of memory that is about to be used.
//!
//! A thread that serves a thousand viewers finds each one's state evicted from the CPU cache.
//! Touched one after another, a viewer's hundred cache lines cost a hundred misses; prefetched
//! together, the misses overlap.
//!
//! The `unsafe` is sound because the instruction is only a hint: it reads and writes nothing that
//! the program can see, never faults, and is part of every x86-64.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::mem::replace;

const LINE_BYTES: usize = 64;

/// Starts to bring a value's own bytes into the cache, but not what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Prefetches the spare capacity where a vector's next items will go.
#[inline]
pub fn prefetch_room<T>(vector: &Vec<T>, items: usize) {
    let items = items.min(vector.capacity() - vector.len());
    lines(vector.as_ptr_range().end.cast(), items * size_of::<T>());
}

/// Prefetches every item of a queue.
#[inline]
pub fn prefetch_queue<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    prefetch(front);
    prefetch(back);
}

/// Yields each item only after the two that follow it have been given to `fetch`, which
/// prefetches what they point to. Their cache misses then overlap with the work on this one.
pub fn ahead<T>(
    items: impl IntoIterator<Item = T>,
    fetch: impl FnMut(&T),
) -> impl Iterator<Item = T> {
    let mut items = items.into_iter().inspect(fetch).fuse();
    let (mut first, mut second) = (items.next(), items.next());
    std::iter::from_fn(move || replace(&mut first, replace(&mut second, items.next())))
}

#[inline]
fn lines(start: *const i8, bytes: usize) {
    let mut line = start.addr() & !(LINE_BYTES - 1);
    while line < start.addr() + bytes && bytes > 0 {
        hint(start.with_addr(line));
        line += LINE_BYTES;
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn hint(line: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    unsafe { _mm_prefetch::<_MM_HINT_T0>(line) }
}

#[cfg(not(target_arch = "x86_64"))]
fn hint(_: *const i8) {}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn every_item_comes_in_order_and_after_the_next_two_were_fetched() {
        for count in 0..6 {
            let fetched = Cell::new(0);
            let items = ahead(0..count, |it| fetched.set(it + 1)).map(|it| (it, fetched.get()));
            assert!(items.eq((0..count).map(|it| (it, count.min(it + 3)))));
        }
    }
}
