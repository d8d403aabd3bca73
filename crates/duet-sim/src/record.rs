//! The files of `duet simulate --record`, with which other programs can check a run.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use duet_config::get_party_name;
use duet_local::NodeId;
use duet_model::{LANE_COUNT, Rating, Row};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Digest, Party, Round, UploadId, Version};
use duet_server::MemoryRegion;
use npyz::WriterBuilder;
use serde::Serialize;

use crate::history::{AttemptResult, Fetch, History, Interval, PhoneId, Upload, UploadKind};
use crate::scenario::Action;
use crate::simulation::create_directory;
use duet_dpf::serve_row;

const BUFFER_BYTES: usize = 1 << 20;

/// Writes `history.jsonl` and `updates.bin`.
pub(crate) struct HistoryWriter {
    lines: BufWriter<File>,
    updates: BufWriter<File>,
    update_row_count: usize,
}

/// Writes what one operator serves into `leader/` or `helper/`.
pub(crate) struct VersionWriter {
    directory: PathBuf,
    party: Party,
}

/// One line of `history.jsonl`.
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line<'a> {
    Fetch {
        phone: PhoneId,
        #[serde(flatten)]
        interval: Interval,
        version: Version,
        rows: Vec<u32>,
        crc32: u32,
    },
    Update {
        /// `None` for an operator update.
        phone: Option<PhoneId>,
        upload_id: UploadId,
        rows: Vec<u32>,
        offset: usize,
        malformed: bool,
        incomplete: bool,
        hostile: bool,
        forged: bool,
        restore: bool,
        /// The restore keeps the counts of its rows.
        rescaled: bool,
    },
    Attempt {
        upload_id: UploadId,
        #[serde(flatten)]
        interval: Interval,
        result: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        round: Option<Round>,
        #[serde(skip_serializing_if = "Option::is_none")]
        code: Option<ErrorCode>,
    },
    Fault {
        action: Action,
        #[serde(skip_serializing_if = "Option::is_none")]
        memory: Option<MemoryRegion>,
        target: &'a str,
        nodes: Vec<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        peers: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        peer_nodes: Option<Vec<String>>,
        start_us: u64,
        end_us: Option<u64>,
    },
    Head {
        operator: &'a str,
        #[serde(flatten)]
        interval: Interval,
        version: Version,
        model_hash: Digest,
    },
}

impl HistoryWriter {
    pub fn create(output_directory: &Path) -> Result<Self> {
        create_directory(output_directory)?;
        let lines = create_file(&output_directory.join("history.jsonl"))?;
        Ok(Self { lines, updates: create_file(&output_directory.join("updates.bin"))?, update_row_count: 0 })
    }

    /// Opens the files of a finished history, to add the operator updates.
    pub fn reopen(output_directory: &Path) -> Result<Self> {
        let open =
            |name| File::options().append(true).open(output_directory.join(name)).context("cannot open the record");
        let (lines, updates) = (open("history.jsonl")?, open("updates.bin")?);
        let update_row_count = updates.metadata()?.len() as usize / size_of::<Row>();
        Ok(Self { lines: BufWriter::new(lines), updates: BufWriter::new(updates), update_row_count })
    }

    pub fn write_fetch(&mut self, fetch: &Fetch, ratings: &[Rating]) -> Result<()> {
        let Fetch { phone, interval, version, crc32, .. } = *fetch;
        let rows = ratings.iter().map(|rating| rating.row).collect();
        self.write_line(Line::Fetch { phone, interval, version, rows, crc32 })
    }

    /// Returns the offset of `rows` in `updates.bin`, and their indices.
    fn write_rows(&mut self, rows: &[(u32, Row)]) -> Result<(usize, Vec<u32>)> {
        let offset = self.update_row_count;
        self.update_row_count += rows.len();
        for (_, lanes) in rows {
            self.updates.write_all(bytemuck::cast_slice(lanes)).context("cannot write updates.bin")?;
        }
        Ok((offset, rows.iter().map(|(row, _)| *row).collect()))
    }

    pub fn write_operator_update(
        &mut self,
        upload_id: UploadId,
        restore: bool,
        rescaled: bool,
        rows: &[(u32, Row)],
    ) -> Result<()> {
        let (offset, rows) = self.write_rows(rows)?;
        let (malformed, incomplete, hostile) = (false, false, false);
        self.write_line(Line::Update {
            phone: None,
            upload_id,
            rows,
            offset,
            malformed,
            incomplete,
            hostile,
            forged: false,
            restore,
            rescaled,
        })?;
        self.flush()
    }

    pub fn write_update(&mut self, upload: &Upload, hostile: bool, rows: &[(u32, Row)]) -> Result<()> {
        let ((offset, rows), malformed) = (self.write_rows(rows)?, upload.kind == UploadKind::Malformed);
        let incomplete = matches!(upload.kind, UploadKind::Truncated | UploadKind::OneSided);
        self.write_line(Line::Update {
            phone: Some(upload.phone),
            upload_id: upload.id,
            rows,
            offset,
            malformed,
            incomplete,
            hostile,
            forged: upload.kind == UploadKind::Forged,
            restore: false,
            rescaled: false,
        })
    }

    /// Writes the attempts, faults and heads of `history`, and flushes both files.
    pub fn finish(&mut self, history: &History) -> Result<()> {
        for attempt in &history.attempts {
            self.write_line(Line::Attempt {
                upload_id: history.uploads[attempt.upload_index].id,
                interval: attempt.interval,
                result: attempt.result.get_name(),
                round: if let AttemptResult::Acked(round) = attempt.result { Some(round) } else { None },
                code: attempt.result.get_code(),
            })?;
        }
        for fault in &history.faults {
            let list_names = |nodes: &[NodeId]| nodes.iter().map(ToString::to_string).collect();
            self.write_line(Line::Fault {
                action: fault.action,
                memory: fault.memory,
                target: &fault.target,
                nodes: list_names(&fault.nodes),
                peers: fault.peers.as_ref().map(|peers| &*peers.target),
                peer_nodes: fault.peers.as_ref().map(|peers| list_names(&peers.nodes)),
                start_us: fault.start_us,
                end_us: fault.end_us,
            })?;
        }
        for head in &history.heads {
            let (operator, interval) = (get_party_name(head.party), head.interval);
            self.write_line(Line::Head { operator, interval, version: head.version, model_hash: head.model_hash })?;
        }
        self.flush()
    }

    fn flush(&mut self) -> Result<()> {
        self.lines.flush().and_then(|()| self.updates.flush()).context("cannot write the record")
    }

    fn write_line(&mut self, line: Line<'_>) -> Result<()> {
        let text = serde_json::to_string(&line)?;
        writeln!(self.lines, "{text}").context("cannot write history.jsonl")
    }
}

impl VersionWriter {
    /// Creates the directory of `party`, and removes the lists and models of an earlier run from it.
    pub fn create(output_directory: &Path, party: Party) -> Result<Self> {
        let directory = output_directory.join(get_party_name(party));
        create_directory(&directory)?;
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if ["round-", "model-", "served-", "noise-"]
                .iter()
                .any(|prefix| entry.file_name().to_string_lossy().starts_with(prefix))
            {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(Self { directory, party })
    }

    pub fn write_list(&self, round: Round, list: &[UploadId]) -> Result<()> {
        let path = self.directory.join(format!("round-{round}.txt"));
        let text: String = list.iter().map(|id| format!("{id}\n")).collect();
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Starts the files of a version: its exact rows, for the leader also the rows as a phone decodes them, and the noise
    /// of `noise_round`.
    pub fn create_model(&self, version: Version, noise_round: Option<Round>, row_count: u32) -> Result<ModelFiles> {
        let create = |file_name: String| {
            let options = npyz::WriteOptions::new().default_dtype().shape(&[row_count.into(), LANE_COUNT as u64]);
            anyhow::Ok(options.writer(create_file(&self.directory.join(file_name))?).begin_nd()?)
        };
        Ok(ModelFiles {
            exact: create(format!("model-{version}.npy"))?,
            served: (self.party == Party::Leader).then(|| create(format!("served-{version}.npy"))).transpose()?,
            noise: noise_round.map(|round| create(format!("noise-{round}.npy"))).transpose()?,
        })
    }
}

type RowWriter = npyz::NpyWriter<i32, BufWriter<File>>;

/// The open files of one version.
pub(crate) struct ModelFiles {
    exact: RowWriter,
    served: Option<RowWriter>,
    noise: Option<RowWriter>,
}

impl ModelFiles {
    /// Appends the next `rows`, and their noise if there is any.
    pub fn write_rows(&mut self, rows: &[Row], noise_rows: &[Row]) -> Result<()> {
        self.exact.extend(rows.iter().copied().flatten())?;
        self.served.iter_mut().try_for_each(|writer| writer.extend(rows.iter().flat_map(serve_row)))?;
        Ok(self.noise.iter_mut().try_for_each(|writer| writer.extend(noise_rows.iter().copied().flatten()))?)
    }

    pub fn finish(self) -> Result<()> {
        Ok([Some(self.exact), self.served, self.noise].into_iter().flatten().try_for_each(RowWriter::finish)?)
    }
}

fn create_file(path: &Path) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    Ok(BufWriter::with_capacity(BUFFER_BYTES, file))
}
