//! Asks the processor for memory that is about to be used.
//!
//! A thread that serves a thousand viewers finds each one out of its cache. Used one after another,
//! a viewer's hundred lines cost a hundred waits; asked for together, they cost a few.
//!
//! The `unsafe` is sound because the instruction is only a hint: it reads and writes nothing that
//! the program can see, never faults, and is part of every x86-64.

#![allow(unsafe_code)]

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;

/// Starts to bring a value's own bytes into the cache, but not what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for where the next so many items of a vector will go.
#[inline]
pub fn prefetch_room<T>(vector: &Vec<T>, items: usize) {
    let items = items.min(vector.capacity() - vector.len());
    lines(vector.as_ptr_range().end.cast(), items * size_of::<T>());
}

/// The same for all that a queue holds.
#[inline]
pub fn prefetch_queue<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    prefetch(front);
    prefetch(back);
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
