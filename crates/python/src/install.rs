//! Installs `requirements.txt` into the project's `.packages`, for the engine's interpreter. The machine's own
//! Python runs uv for that.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use torpor_model::{Digest, text_file};

use crate::Build;
use crate::cache::{Cache, kept};

pub const FOLDER: &str = ".packages";
pub const REQUIREMENTS: &str = "requirements.txt";
/// The packages whose native code the engine has.
pub const NATIVE: &str = include_str!("../native.txt");
/// The version that fits the engine's `pydantic-core`.
const PYDANTIC: &str = "pydantic==2.14.4";
pub const FOR_PSYCOPG2: &str = "In place of psycopg2, require psycopg: Django finds that by itself, and SQLAlchemy \
    by a URL that starts with postgresql+psycopg://";
const UV: &str = "uv==0.14.1";
/// psycopg then calls the engine's libpq.
const NEEDLESS: &str =
    "psycopg-binary; sys_platform == 'none'\npsycopg-c; sys_platform == 'none'\n";

pub fn install(build: &Build, cache: &Cache) -> Result<()> {
    let folder = build.folder.join(FOLDER);
    let bytes = match fs::read(build.folder.join(REQUIREMENTS)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("cannot read {REQUIREMENTS}"))?,
    };
    let text = text_file::decode(&bytes).context(REQUIREMENTS)?;
    let lines = Vec::from_iter(
        text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#')),
    );
    if lines.is_empty() {
        return match fs::remove_dir_all(&folder) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(error).context(format!("cannot empty {FOLDER}"))
            }
            _ => Ok(()),
        };
    }
    let stamp = folder.join(".installed");
    if lines.iter().any(|it| names_local_files(it)) {
        return run_uv(build, cache, &stamp, &lines);
    }
    let inputs = Digest::of_parts(&[&bytes, NATIVE.as_bytes(), UV.as_bytes()]);
    kept(&stamp, inputs, || run_uv(build, cache, &stamp, &lines).map(|()| Vec::new())).map(drop)
}

/// Those may change while the line does not.
fn names_local_files(line: &str) -> bool {
    let starts =
        ["-r", "--requirement", "-c", "--constraint", "-e", "--editable", "-f", "--find-links"];
    let is_path = !line.starts_with('-')
        && !line.contains("://")
        && (line.starts_with('.') || line.contains('/'));
    is_path
        || line.contains("file:")
        || line.ends_with(".whl")
        || starts.iter().any(|it| line.starts_with(it))
}

fn run_uv(build: &Build, cache: &Cache, stamp: &Path, lines: &[&str]) -> Result<()> {
    let tools = tools(build, cache)?;
    (build.progress)(&format!("Installing {REQUIREMENTS}"));
    // An install that fails halfway must not pass for the one before.
    let _absent = fs::remove_file(stamp);
    let mut uv = Command::new(tools.join("bin/uv"));
    // Without `--reinstall`, a local package would stay as it was.
    uv.args(["pip", "install", "--quiet", "--exact", "--reinstall", "--python-version", "3.14"]);
    uv.args(["--link-mode", "copy", "--target", FOLDER, "-r", REQUIREMENTS]);
    // Its source would be compiled, for nothing.
    uv.args(["--only-binary", "psycopg2"]);
    // A value of these options ends at a space, unless it is a URL.
    let url = |name| {
        format!(
            "file://{}",
            tools.join(name).to_string_lossy().replace('%', "%25").replace(' ', "%20")
        )
    };
    uv.args(["--constraint", &url("constraints.txt"), "--override", &url("overrides.txt")]);
    uv.arg("--python").arg(tools.join("bin/python-for-wasi"));
    if !succeeds(build, &mut uv)? {
        let mut text = format!(
            "cannot install {REQUIREMENTS}: the output above says why. Of these, only one version works, as the \
             engine has their native code: {PYDANTIC}, {}",
            NATIVE.trim().replace('\n', ", ")
        );
        if lines.iter().any(|it| it.to_lowercase().starts_with("psycopg2")) {
            text = format!("{text}. {FOR_PSYCOPG2}");
        }
        bail!(text);
    }
    Ok(fs::write(build.folder.join(FOLDER).join(".gitignore"), "*\n")?)
}

/// A virtual environment with uv, and the files that it is given.
fn tools(build: &Build, cache: &Cache) -> Result<PathBuf> {
    let (folder, _lock) = (cache.folder.join(UV.replace("==", "-")), cache.lock("uv")?);
    let is_sound = ["bin/uv", "bin/python"].iter().all(|it| folder.join(it).exists());
    if !is_sound {
        (build.progress)("Installing uv, once for all projects");
        let made =
            succeeds(build, Command::new("python3").args(["-m", "venv", "--clear"]).arg(&folder));
        ensure!(
            made.unwrap_or(false),
            "installing packages needs Python 3 with venv: install that"
        );
        let mut pip = Command::new(folder.join("bin/python"));
        pip.args(["-m", "pip", "install", "--quiet", "--disable-pip-version-check", UV]);
        ensure!(succeeds(build, &mut pip)?, "cannot install uv: the output above says why");
    }
    let stand_in = "#!/bin/sh\nhere=$(dirname \"$0\")\nexec \"$here/python\" -I \"$here/../for_wasi.py\" \"$@\"\n";
    for (name, text) in [
        ("constraints.txt", NATIVE),
        ("overrides.txt", NEEDLESS),
        ("for_wasi.py", include_str!("for_wasi.py")),
        ("bin/python-for-wasi", stand_in),
    ] {
        let path = folder.join(name);
        if fs::read(&path).ok().as_deref() != Some(text.as_bytes()) {
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        }
        fs::set_permissions(path, fs::Permissions::from_mode(0o700))?;
    }
    Ok(folder)
}

fn succeeds(build: &Build, command: &mut Command) -> Result<bool> {
    build.hidden_variables.iter().for_each(|name| _ = command.env_remove(name));
    // Stdout is for the build's result.
    command.current_dir(build.folder).stdin(Stdio::null()).stdout(std::io::stderr());
    let status = command
        .status()
        .with_context(|| format!("cannot start {}", command.get_program().display()))?;
    Ok(status.success())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_line_that_names_local_files_needs_an_install_in_each_build() {
        for local in
            ["-r base.txt", "-e .", ".", "./lib", "lib/own", "own @ file:///own", "own.whl"]
        {
            assert!(names_local_files(local), "{local}");
        }
        for other in [
            "flask==3.1",
            "--index-url https://index.example/simple",
            "a @ git+https://a.example/a",
        ] {
            assert!(!names_local_files(other), "{other}");
        }
    }
}
