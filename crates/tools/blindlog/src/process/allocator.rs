//! The allocator and its settings. They are in the code, so that every way of building has them.

use std::ffi::CStr;

/// glibc hands large buffers back to the kernel at once, and faults them in again for the next
/// batch. See `journal/allocator.md`.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Batches are large and short-lived, and under a hypervisor a fresh page is dear: a huge one can
/// stop its thread for 60 ms. So threads share few arenas, and freed memory is kept for minutes.
/// See `journal/pages.md`. By default jemalloc does not split a free extent that is 64 times what it
/// needs, and takes fresh memory instead, so a keeper would grow for all those minutes (CL12).
///
/// Its own slabs hold one or two records each, and it sweeps a thread's cache after every eight.
/// See `journal/the-ordered-thread.md`.
const SETTINGS: &CStr = c"narenas:4,thp:never,dirty_decay_ms:300000,oversize_threshold:0,\
    lg_extent_max_active_fit:63,slab_sizes:4096-14336:32,tcache_gc_incr_bytes:4194304";

// SAFETY: jemalloc defines this symbol weakly, as a `const char *`, for programs to override.
#[allow(unsafe_code)]
#[unsafe(export_name = "_rjem_malloc_conf")]
static MALLOC_CONF: &u8 = &SETTINGS.to_bytes_with_nul()[0];
