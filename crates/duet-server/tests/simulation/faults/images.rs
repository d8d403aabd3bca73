//! Earlier copies of all disks.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use duet_protocol::Party;

use crate::disk::Files;
use crate::node::Node;
use crate::topology::{NodeId, choose};

/// A copy of one node's disk.
#[derive(Clone, Default)]
struct Disk {
    files: Files,
    directory: DirectoryCopy,
}

/// The files under a directory, by their paths.
#[derive(Clone, Default)]
struct DirectoryCopy(Vec<(PathBuf, Vec<u8>)>);

#[derive(Default)]
pub struct DiskImages {
    images: Vec<BTreeMap<NodeId, Disk>>,
    /// The images in which all coordinators of each operator were up-to-date voters.
    group_image_indices: [Vec<usize>; 2],
}

impl DiskImages {
    pub fn take_image(&mut self, nodes: &BTreeMap<NodeId, Node>, complete_groups: &[Party]) {
        let copy_disk =
            |node: &Node| Disk { files: node.files.lock().clone(), directory: DirectoryCopy::read(&node.directory) };
        complete_groups.iter().for_each(|party| self.group_image_indices[*party as usize].push(self.images.len()));
        self.images.push(nodes.iter().map(|(id, node)| (*id, copy_disk(node))).collect());
    }

    pub fn choose_image(&self) -> usize {
        choose(&[0, rand::random_range(0..self.images.len()), self.images.len() - 1])
    }

    pub fn choose_group_image(&self, party: Party) -> Option<usize> {
        let indices = &self.group_image_indices[party as usize];
        (!indices.is_empty()).then(|| choose(indices))
    }

    /// Gives the stopped `node` its disk of the image `index`, or an empty one.
    pub fn restore_disk(&self, node: &Node, index: Option<usize>) {
        let disk = index.map_or_else(Disk::default, |index| self.images[index][&node.id].clone());
        *node.files.lock() = disk.files;
        disk.directory.write(&node.directory);
    }

    /// Stops the process of `node` without letting it close its database, and drops what it has not synced.
    pub fn cut_power(node: &mut Node) {
        let directory = DirectoryCopy::read(&node.directory);
        node.process = None;
        directory.write(&node.directory);
        node.files.lock().lose_power();
    }
}

impl DirectoryCopy {
    fn read(directory: &Path) -> Self {
        let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
        let read_path = |path: PathBuf| {
            if path.is_dir() { Self::read(&path).0 } else { vec![(path.clone(), fs::read(path).unwrap())] }
        };
        Self(paths.flat_map(read_path).collect())
    }

    fn write(&self, directory: &Path) {
        if directory.exists() {
            fs::remove_dir_all(directory).unwrap();
        }
        for (path, bytes) in &self.0 {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}
