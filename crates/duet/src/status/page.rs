//! Renders a summary as a web page that reloads itself. `maud` escapes every interpolated value.

use maud::{DOCTYPE, PreEscaped, html};

use super::Summary;
use super::quality::render_plot;

const REFRESH_SECONDS: u32 = 2;

impl Summary {
    /// Returns a complete HTML document.
    pub fn render_page(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    meta http-equiv="refresh" content=(REFRESH_SECONDS);
                    title { (self.title) }
                    style { (PreEscaped(include_str!("page.css"))) }
                }
                body {
                    header {
                        h1 { (self.title) }
                        p role="status" .problem[self.problem.is_some()] { (self.describe_state()) }
                    }
                    @if let Some((upload_count, round_size)) = self.round_progress {
                        progress aria-label="Uploads in the open round" value=(upload_count) max=(round_size) {}
                    }
                    dl {
                        @for (name, value) in &self.facts { div { dt { (name) } dd { (value) } } }
                    }
                    (render_plot(&self.quality_trend))
                    @for table in &self.tables {
                        section {
                            table {
                                caption { (table.title) }
                                thead { tr { @for column in table.columns { th { (column) } } } }
                                tbody { @for row in &table.rows { tr { @for cell in row { td { (cell) } } } } }
                            }
                        }
                    }
                }
            }
        };
        page.into_string()
    }
}
