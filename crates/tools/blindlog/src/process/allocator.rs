//! The allocator and its settings. They are in the code, so that every way of building has them.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::CStr;

use tikv_jemallocator::Jemalloc;

/// glibc hands large buffers back to the kernel at once, and faults them in again for the next
/// batch. See `journal/allocator.md`.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Batches are large and short-lived, and under a hypervisor a fresh page is dear: a huge one can
/// stop its thread for 60 ms. So threads share few arenas, and freed memory is kept for minutes.
/// See `journal/pages.md`. By default jemalloc does not split a free extent that is 64 times what it
/// needs, and takes fresh memory instead, so a keeper would grow for all those minutes (CL12).
const SETTINGS: &CStr =
    c"narenas:4,thp:never,dirty_decay_ms:300000,oversize_threshold:0,lg_extent_max_active_fit:63";

// SAFETY: jemalloc defines this symbol weakly, as a `const char *`, for programs to override.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
static MALLOC_CONF: &u8 = &SETTINGS.to_bytes_with_nul()[0];

/// jemalloc's `tcache_max`.
const CACHED_BYTES_MAX: usize = 32 << 10;

/// jemalloc, except that a small buffer is resized through the thread's cache. rustls grows and
/// shrinks one for nearly every message, and jemalloc's `realloc` first tries that in place, under
/// a lock that threads share. See `journal/work-not-done.md`.
struct Allocator;

// SAFETY: every block is jemalloc's, and returns to it with the layout that it was asked for.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches that `bytes` makes a valid layout with this alignment.
        unsafe {
            if layout.size().max(bytes) > CACHED_BYTES_MAX {
                return Jemalloc.realloc(old, layout, bytes);
            }
            let new = Jemalloc.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(old, layout.size().min(bytes));
                Jemalloc.dealloc(old, layout);
            }
            new
        }
    }
}
