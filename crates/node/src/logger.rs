//! The log, which goes to stderr.

use tracing_subscriber::{
    Layer, Registry, filter::LevelFilter, fmt, layer::SubscriberExt, reload, util::SubscriberInitExt,
};

use crate::{
    config::{LogConfig, LogFormat, LogLevel},
    log_queue::LogWriter,
};

pub struct Logger(reload::Handle<LevelFilter, Registry>);

fn convert_level(level: LogLevel) -> LevelFilter {
    match level {
        LogLevel::Error => LevelFilter::ERROR,
        LogLevel::Warn => LevelFilter::WARN,
        LogLevel::Info => LevelFilter::INFO,
        LogLevel::Debug => LevelFilter::DEBUG,
    }
}

impl Logger {
    pub fn install(config: LogConfig) -> Self {
        let (filter, handle) = reload::Layer::new(convert_level(config.level));
        // The layer would report its own errors with `eprintln!`, which can block or panic.
        let layer = fmt::layer().with_writer(|| LogWriter).log_internal_errors(false).with_target(false);
        let layer = match config.format {
            LogFormat::Text => layer.boxed(),
            LogFormat::Json => layer.json().flatten_event(true).boxed(),
        };
        Registry::default().with(filter).with(layer).init();
        Self(handle)
    }

    pub fn set_level(&self, level: LogLevel) {
        self.0.reload(convert_level(level)).expect("the subscriber is global");
    }
}
