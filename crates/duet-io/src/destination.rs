//! The replacement of files that an administrator names, and may have linked or given to another user.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use crate::durable::replace_file_with_mode;

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;

/// The file that a path leads to. Renaming onto the path itself would replace a link, and leave its target outdated.
pub struct Destination {
    /// An absolute path whose last component is no symbolic link.
    pub path: PathBuf,
    /// The attributes of the file, if it exists.
    pub metadata: Option<Metadata>,
}

impl Destination {
    /// Follows the symbolic links at `path`, also to a missing target. Fails for a directory, a device or a pipe.
    pub fn resolve(path: &Path) -> io::Result<Self> {
        let metadata = match fs::metadata(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(result?),
        };
        if metadata.as_ref().is_some_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "the path exists and is not a regular file"));
        }
        let mut path = std::path::absolute(path)?;
        for _ in 0..=MAX_LINK_COUNT {
            if !path.is_symlink() {
                return Ok(Self { path, metadata });
            }
            path = path.with_file_name("").join(fs::read_link(&path)?);
        }
        Err(io::Error::other(format!("the path leads through more than {MAX_LINK_COUNT} symbolic links")))
    }

    /// Gives `file` the owner and the group of the existing file. Returns whether there is one, and this process may.
    pub fn copy_owner(&self, file: &File) -> bool {
        self.metadata.as_ref().is_some_and(|metadata| {
            // Only root can change the owner, but any member can set the group.
            fchown(file, None, Some(metadata.gid())).and(fchown(file, Some(metadata.uid()), None)).is_ok()
        })
    }
}

/// Atomically and durably replaces the file that `path` leads to, and keeps its owner and its mode. A new file has mode
/// 0644, less the umask. Other hard links keep the old contents, like copies.
pub fn replace_public_file(path: &Path, write: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let destination = Destination::resolve(path)?;
    let staging_path = destination.path.with_added_extension(format!("{}.new", std::process::id()));
    replace_file_with_mode(&destination.path, &staging_path, 0o644, |file| {
        destination.copy_owner(file);
        if let Some(metadata) = &destination.metadata {
            file.set_permissions(Permissions::from_mode(metadata.mode() & 0o777))?;
        }
        write(file)
    })
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::symlink;
    use std::os::unix::net::UnixListener;

    use super::*;

    fn write_text(path: &Path, text: &str) -> io::Result<()> {
        replace_public_file(path, |file| file.write_all(text.as_bytes()))
    }

    #[test]
    fn the_target_of_a_chain_of_links_is_created_and_then_replaced_with_its_mode() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link, target] = ["model", "volume/link", "target"].map(|name| directory.path().join(name));
        fs::create_dir(link.parent().unwrap()).unwrap();
        symlink("volume/link", &path).and(symlink("../target", &link)).unwrap();
        write_text(&path, "first").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o660)).unwrap();
        write_text(&path, "second").unwrap();
        assert!(path.is_symlink() && link.is_symlink());
        assert_eq!(fs::read_to_string(&target).unwrap(), "second");
        assert_eq!(target.metadata().unwrap().mode() & 0o777, 0o660);
    }

    #[test]
    fn a_directory_a_socket_and_a_loop_of_links_are_not_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["directory", "socket", "loop"].map(|name| directory.path().join(name));
        fs::create_dir(&paths[0]).and(UnixListener::bind(&paths[1])).and(symlink("loop", &paths[2])).unwrap();
        assert!(paths.iter().all(|path| write_text(path, "text").is_err() && !path.is_file()));
    }
}
