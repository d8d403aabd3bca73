//! Passes log lines to the one thread that writes them, so that a reader that stops reading blocks no other thread.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// About 5,000 lines. The writing thread can hold as much again.
const MAX_QUEUED_BYTES: usize = 1 << 20;

/// Each write to a reference is one line, which is queued whole or dropped whole.
#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    bytes: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

impl LogQueue {
    /// Starts the thread that writes to `output`. Lines that `output` fails to take are lost.
    pub fn start(mut output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::<Self>::default();
        let reader = queue.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            loop {
                let State { bytes, dropped_line_count, .. } = reader.take_lines();
                if dropped_line_count > 0 {
                    tracing::warn!(dropped_line_count, "dropped log lines, because the log is not being read");
                }
                // Nodes can share a pipe, in which only a short write is atomic.
                bytes.split_inclusive(|byte| *byte == b'\n').for_each(|line| _ = output.write_all(line));
            }
        })?;
        Ok(queue)
    }

    /// Waits at most `timeout` for the queued lines to be written.
    pub fn wait_until_written(&self, timeout: Duration) {
        self.changed.wait_while_for(
            &mut self.state.lock(),
            |state| state.is_writing || !state.bytes.is_empty(),
            timeout,
        );
    }

    fn take_lines(&self) -> State {
        let mut state = self.state.lock();
        state.is_writing = false;
        self.changed.notify_all();
        self.changed.wait_while(&mut state, |state| state.bytes.is_empty());
        std::mem::replace(&mut state, State { is_writing: true, ..State::default() })
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.state.lock();
        if state.bytes.len() < MAX_QUEUED_BYTES {
            state.bytes.extend_from_slice(line);
            self.changed.notify_all();
        } else {
            state.dropped_line_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_beyond_the_limit_are_dropped_whole_and_the_log_resumes_with_its_reader() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        let format_line = |index: usize| format!("{index:01023}\n");
        let line_count = 8 * MAX_QUEUED_BYTES / 1024;
        (0..line_count).for_each(|index| (&*queue).write_all(format_line(index).as_bytes()).unwrap());
        assert!(queue.state.lock().bytes.len() <= MAX_QUEUED_BYTES);

        let read_lines =
            || BufReader::new(reader).lines().map(Result::unwrap).take_while(|line| line != "end").collect();
        let reading = std::thread::spawn(read_lines);
        queue.wait_until_written(Duration::from_secs(3600));
        (&*queue).write_all(b"end\n").unwrap();
        let lines: Vec<String> = reading.join().unwrap();
        assert!((MAX_QUEUED_BYTES / 1024..line_count).contains(&lines.len()));
        assert!(lines.is_sorted() && lines.iter().all(|line| line.len() == 1023));
    }
}
