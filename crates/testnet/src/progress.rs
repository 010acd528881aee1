//! Progress bars on standard error. They are drawn only on a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// The bar disappears when it is dropped.
pub fn create_progress_bar(label: &'static str, length: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>18} [{bar:24}] {human_pos}/{human_len} {elapsed} {wide_msg}");
    ProgressBar::new(length as u64)
        .with_style(style.expect("the template is valid").progress_chars("=> "))
        .with_prefix(label)
        .with_finish(ProgressFinish::AndClear)
}
