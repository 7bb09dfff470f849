//! mimalloc, behind a short stack of the blocks that each thread has just freed.
//!
//! mimalloc goes through a whole page before it uses a freed block again, by when a thread with a
//! thousand viewers has lost that block from its cache. Most of ours live for one packet, so the
//! last one freed is the one to take.
//!
//! The `unsafe` is sound because a small block is always asked of mimalloc, and given back to it,
//! with the layout of its whole class, so it suits any request of that class; and because a block
//! on a stack has been freed, and is known to that stack alone.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

/// Small blocks have this alignment, and sizes that are multiples of it.
const GRAIN_BYTES: usize = 16;
/// Larger than a packet.
const MAX_SMALL_BYTES: usize = 2048;
/// With its count, a stack fills one line of the cache. A thread that ends leaves them behind.
const STACK_BLOCKS: usize = 7;

#[repr(align(64))]
struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; STACK_BLOCKS],
}

impl Stack {
    const fn new() -> Self {
        let blocks = [const { Cell::new(std::ptr::null_mut()) }; STACK_BLOCKS];
        Self { count: Cell::new(0), blocks }
    }

    fn pop(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        Some(self.blocks[self.count.get()].get())
    }

    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.count.get())?.set(block);
        self.count.set(self.count.get() + 1);
        Some(())
    }
}

thread_local! {
    /// By size in grains. It has no destructor, so using it never allocates and never fails.
    static STACKS: [Stack; MAX_SMALL_BYTES / GRAIN_BYTES + 1] = const { [const { Stack::new() }; _] };
}

/// The layout that a small block really has. Like mimalloc's, classes are four to a doubling.
#[inline]
fn class_of(layout: Layout) -> Option<Layout> {
    if layout.size() > MAX_SMALL_BYTES || layout.align() > GRAIN_BYTES {
        return None;
    }
    let step = (layout.size().next_power_of_two() / 8).max(GRAIN_BYTES);
    Layout::from_size_align((layout.size() + step - 1) & !(step - 1), GRAIN_BYTES).ok()
}

/// The program's allocator.
pub struct Allocator;

// With these two inlined into their callers, LLVM 22 can crash.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let recent =
            class.and_then(|it| STACKS.with(|stacks| stacks[it.size() / GRAIN_BYTES].pop()));
        recent.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.unwrap_or(layout)) })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        let kept =
            class.and_then(|it| STACKS.with(|stacks| stacks[it.size() / GRAIN_BYTES].push(block)));
        kept.unwrap_or_else(|| unsafe { MiMalloc.dealloc(block, class.unwrap_or(layout)) });
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(class_of(layout).unwrap_or(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // The caller vouches for the size.
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        if class_of(layout).or(class_of(wanted)).is_none() {
            return unsafe { MiMalloc.realloc(block, layout, size) };
        }
        let moved = unsafe { self.alloc(wanted) };
        if !moved.is_null() {
            unsafe {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
        }
        moved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_small_size_has_a_class_that_holds_it_and_is_its_own_class() {
        for size in 1..=MAX_SMALL_BYTES {
            let class = class_of(Layout::from_size_align(size, 1).unwrap()).unwrap();
            assert!((size..=MAX_SMALL_BYTES).contains(&class.size()));
            assert_eq!((class.size() % GRAIN_BYTES, class_of(class)), (0, Some(class)));
        }
    }

    #[test]
    fn the_last_block_freed_is_taken_first_and_growing_keeps_the_bytes() {
        let freed = std::hint::black_box(vec![1u8; 700]);
        let first = freed.as_ptr().addr();
        drop(freed);
        let mut bytes = std::hint::black_box(vec![2u8; 690]);
        assert_eq!(bytes.as_ptr().addr(), first);
        (0..5000).for_each(|_| bytes.push(2));
        assert!(bytes.iter().all(|&byte| byte == 2));
    }
}
