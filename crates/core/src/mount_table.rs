//! Finds and detaches FUSE mounts, also those whose server has died.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

/// Returns the FUSE mount points at or below the canonical path `directory`, without touching them.
pub fn list_fuse_mounts(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let table = std::fs::read("/proc/self/mounts")?;
    let mount_points = table.split(|byte| *byte == b'\n').filter_map(|line| {
        let mut fields = line.split(|byte| *byte == b' ').skip(1);
        let (mount_point, file_system_type) = (fields.next()?, fields.next()?);
        (file_system_type == b"fuse" || file_system_type.starts_with(b"fuse."))
            .then(|| unescape_path(mount_point))
    });
    Ok(mount_points
        .filter(|mount_point| mount_point.starts_with(directory))
        .collect())
}

/// Lazily unmounts every FUSE mount at or below the canonical path `directory`.
pub fn unmount_all_below(directory: &Path) -> io::Result<()> {
    for mount_point in list_fuse_mounts(directory)?.iter().rev() {
        let result = match unmount(mount_point, UnmountFlags::DETACH) {
            // Another process has unmounted it meanwhile.
            Ok(()) | Err(Errno::INVAL | Errno::NOENT) => Ok(()),
            Err(Errno::PERM) => Command::new("fusermount3")
                .args(["-u", "-z", "--"])
                .arg(mount_point)
                .output()
                .and_then(|output| {
                    if output.status.success() {
                        Ok(())
                    } else {
                        Err(io::Error::other(
                            String::from_utf8_lossy(&output.stderr).into_owned(),
                        ))
                    }
                }),
            Err(error) => Err(error.into()),
        };
        result.map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot unmount {}: {error}", mount_point.display()),
            )
        })?;
    }
    Ok(())
}

/// Decodes the `\ooo` octal escapes of the mount table.
fn unescape_path(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, remainder) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |value, digit| value << 3 | digit & 7));
        path.extend(remainder);
    }
    OsString::from_vec(path).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn octal_escapes_are_decoded() {
        assert_eq!(
            unescape_path(br"/data/my\040cluster\134x"),
            Path::new(r"/data/my cluster\x")
        );
    }
}
