//! Asks the processor for memory that is about to be used.
//!
//! A thread that serves a thousand viewers finds each one out of its cache. Used one after another,
//! a viewer's hundred lines cost a hundred waits; asked for together, they cost a few.
//!
//! The `unsafe` is sound because the instruction is only a hint: it reads and writes nothing that
//! the program can see, never faults, and is part of every x86-64.

#![allow(unsafe_code)]

const LINE_BYTES: usize = 64;

/// Starts to bring a value's own bytes into the cache, but not what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let (mut line, end) = (start.addr() & !(LINE_BYTES - 1), start.addr() + size_of_val(value));
    while line < end && size_of_val(value) > 0 {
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
