//! The quality signal in words and as a plot.

use duet_model::{CHANCE_HIT_RATE, QualityTrend, QualityWindow, Rule};
use duet_server::api::LedgerStatus;
use maud::{Markup, html};

/// `DuetHitRateDropped` has the same limit.
const MAX_DROP: f64 = 0.03;
/// The size of the plotted area, and the space around it for the labels.
const PLOT_SIZE: (f64, f64) = (880.0, 150.0);
const VIEW_BOX: &str = "-45 -10 940 185";

pub(super) fn describe_quality(ledger: &LedgerStatus) -> String {
    match ledger.quality_row {
        _ if ledger.changes.parameters.rule != Rule::Ranking => "not measured under this rule".into(),
        None => "not measured without a quality_row".into(),
        Some(_) => describe_hit_rate(&ledger.quality_trend),
    }
}

/// Returns the latest hit rate with its standard error, and how it has changed.
pub fn describe_hit_rate(trend: &QualityTrend) -> String {
    let Some((latest, earlier)) = trend.windows.split_last() else { return "not reported yet".into() };
    let describe_window =
        |window: &QualityWindow| format!("{:.1}% at version {}", 100.0 * window.hit_rate, window.version);
    let best = earlier.iter().max_by(|left, right| left.hit_rate.total_cmp(&right.hit_rate));
    let change = match best.filter(|_| trend.compute_drop() > MAX_DROP) {
        Some(best) => Some(format!(", dropped from {}", describe_window(best))),
        None => earlier.first().map(|first| format!(", from {}", describe_window(first))),
    };
    format!("{} (±{:.1}){}", describe_window(latest), 100.0 * latest.standard_error, change.unwrap_or_default())
}

/// Plots the hit rate against the version, in a band of two standard errors. It is empty without two windows.
pub(super) fn render_plot(QualityTrend { windows }: &QualityTrend) -> Markup {
    let [first, .., last] = &windows[..] else { return html! {} };
    let (width, height) = PLOT_SIZE;
    let get_y = |hit_rate: f64| (height * (1.0 - hit_rate.clamp(0.0, 1.0))).round();
    let format_point = |window: &QualityWindow, error_count: f64| {
        let x = width * (window.version as f64 - first.version as f64) / (last.version as f64 - first.version as f64);
        format!("{x:.0},{} ", get_y(window.hit_rate + error_count * window.standard_error))
    };
    let list_points = |error_count| windows.iter().map(move |window| format_point(window, error_count));
    html! {
        figure {
            figcaption { "Hit rate" }
            svg role="img" aria-label="The hit rate by version" viewBox=(VIEW_BOX) {
                @for (hit_rate, label) in [(0.0, "0%"), (CHANCE_HIT_RATE, "chance"), (0.5, "50%"), (1.0, "100%")] {
                    line x2=(width) y1=(get_y(hit_rate)) y2=(get_y(hit_rate)) {}
                    text x="-5" y=(get_y(hit_rate) + 4.0) text-anchor="end" { (label) }
                }
                polygon points=(String::from_iter(list_points(2.0).chain(list_points(-2.0).rev()))) {}
                polyline points=(String::from_iter(list_points(0.0))) {}
                text y=(height + 18.0) { "Version " (first.version) }
                text x=(width) y=(height + 18.0) text-anchor="end" { "Version " (last.version) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_trend(hit_rates: &[f64]) -> QualityTrend {
        let create_window =
            |(version, &hit_rate)| QualityWindow { version, report_count: 10_000, hit_rate, standard_error: 0.01 };
        QualityTrend { windows: (1..).zip(hit_rates).map(create_window).collect() }
    }

    #[test]
    fn only_a_fall_beyond_the_noise_is_called_a_drop() {
        let describe = |hit_rates| describe_hit_rate(&create_trend(hit_rates));
        assert_eq!(describe(&[]), "not reported yet");
        assert_eq!(describe(&[0.2]), "20.0% at version 1 (±1.0)");
        assert_eq!(describe(&[0.2, 0.6, 0.53]), "53.0% at version 3 (±1.0), from 20.0% at version 1");
        assert_eq!(describe(&[0.2, 0.6, 0.5]), "50.0% at version 3 (±1.0), dropped from 60.0% at version 2");
    }

    #[test]
    fn the_plot_has_a_point_for_each_window() {
        assert_eq!(render_plot(&create_trend(&[0.2])).into_string(), "");
        let plot = render_plot(&create_trend(&[0.0, 0.5, 1.0])).into_string();
        assert!(plot.contains(r#"<polyline points="0,150 440,75 880,0 ">"#), "{plot}");
    }
}
