//! Stacked horizontal bars. They are HTML, so their labels keep their size on a narrow screen.

use crate::html::escape_html;

pub struct Bar {
    pub label: String,
    /// One for each part. A negative value is drawn as 0.
    pub values: Vec<f64>,
}

/// Returns a `figure` element in which each bar has the full width, or nothing without bars.
pub fn render_bar_chart(title: &str, part_labels: &[&str], bars: impl IntoIterator<Item = Bar>) -> String {
    let mut html = String::new();
    for Bar { label, values } in bars {
        let total: f64 = values.iter().map(|value| value.max(0.0)).sum();
        let (mut parts, mut descriptions) = (String::new(), Vec::new());
        for (index, (value, part_label)) in
            values.iter().zip(part_labels).enumerate().filter(|(_, (value, _))| **value > 0.0)
        {
            let percentage = 100.0 * value / total;
            let description = format!("{part_label} {percentage:.0}%");
            parts += &format!(r#"<i class="series-{index}" style="width:{percentage:.2}%" title="{description}"></i>"#);
            descriptions.push(description);
        }
        let (label, description) = (escape_html(&label), descriptions.join(", "));
        html += &format!(r#"<span>{label}</span><div role="img" aria-label="{description}">{parts}</div>"#);
    }
    if html.is_empty() {
        return html;
    }
    let legend: String = part_labels
        .iter()
        .enumerate()
        .map(|(index, label)| format!(r#"<span class="key series-{index}">{label}</span>"#))
        .collect();
    format!("<figure><figcaption>{title}</figcaption><div class=\"bars\">{html}</div>{legend}</figure>\n")
}
