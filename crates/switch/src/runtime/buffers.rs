//! The lists that each cycle fills and empties.

/// Enough for the usual cycle of a small node, which then allocates nothing. A hub shares an allocation among many HTLCs.
const MAX_RETAINED_BYTES: usize = 1024;

/// Empties `buffer`, and frees it if a burst has left it large.
pub(crate) fn clear_buffer<T>(buffer: &mut Vec<T>) {
    if buffer.capacity() * size_of::<T>() > MAX_RETAINED_BYTES {
        *buffer = Vec::new();
    }
    buffer.clear();
}
