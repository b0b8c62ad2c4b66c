//! Installs `requirements.txt` into the project's `.packages`, for the engine's interpreter. The machine's own
//! Python runs uv for that.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use torpor_model::{Digest, text_file};

use crate::Build;
use crate::cache::{Cache, kept};

pub const FOLDER: &str = ".packages";
pub const REQUIREMENTS: &str = "requirements.txt";
/// The packages whose native code the engine has.
pub const NATIVE: &str = include_str!("../native.txt");
/// The version that fits the engine's `pydantic-core`.
const PYDANTIC: &str = "pydantic==2.14.4";
const UV: &str = "uv==0.14.1";
/// psycopg then calls the engine's libpq. For psycopg2, the runtime stands in for the native code of this version.
const OVERRIDES: &str = "psycopg-binary; sys_platform == 'none'\npsycopg-c; sys_platform == 'none'\n\
    psycopg2==2.9.13+binary\npsycopg2-binary==2.9.13\n";
/// A wheel with no code leads from psycopg2, whose source would be compiled for nothing, to the same package with wheels.
const ALIAS: &str = "psycopg2-2.9.13+binary";
const ALIAS_FILES: [(&str, &str); 3] = [
    (
        "METADATA",
        "Metadata-Version: 2.1\nName: psycopg2\nVersion: 2.9.13+binary\nRequires-Dist: psycopg2-binary\n",
    ),
    ("RECORD", ""),
    ("WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"),
];

/// What the requirements come to for pip, which is not held to the engine's versions.
#[derive(Default)]
pub struct Resolution(String);

impl Resolution {
    /// The packages that the requirements name, and that no other package needs.
    pub fn own(&self) -> impl Iterator<Item = &str> {
        self.0.lines().filter_map(|line| {
            let (pin, askers) = line.split_once("# via ")?;
            // A file comes after an option, such as `-r`.
            askers
                .split(", ")
                .all(|it| it.starts_with('-'))
                .then(|| pin.split(['=', ' ']).next())?
        })
    }

    fn has_pydantic_core(&self) -> bool {
        self.0.lines().any(|it| it.starts_with("pydantic-core=="))
    }
}

pub fn install(build: &Build, cache: &Cache) -> Result<Resolution> {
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
            _ => Ok(Resolution::default()),
        };
    }
    let stamp = folder.join(".installed");
    if lines.iter().any(|it| names_local_files(it)) {
        return run_uv(build, cache, &stamp);
    }
    let inputs = [&bytes, NATIVE.as_bytes(), OVERRIDES.as_bytes(), UV.as_bytes()];
    let text =
        kept(&stamp, Digest::of_parts(&inputs), || Ok(run_uv(build, cache, &stamp)?.0.into()))?;
    Ok(Resolution(String::from_utf8(text)?))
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

fn run_uv(build: &Build, cache: &Cache, stamp: &Path) -> Result<Resolution> {
    let tools = tools(build, cache)?;
    (build.progress)(&format!("Installing {REQUIREMENTS}"));
    // An install that fails halfway must not pass for the one before.
    let _absent = fs::remove_file(stamp);
    // A value of these options ends at a space, unless it is a URL.
    let url = |name| {
        format!(
            "file://{}",
            tools.join(name).to_string_lossy().replace('%', "%25").replace(' ', "%20")
        )
    };
    let uv = |subcommand| {
        let mut uv = Command::new(tools.join("bin/uv"));
        uv.args(["pip", subcommand, "--quiet", "--python-version", "3.14"]);
        uv.args(["--override", &url("overrides.txt"), "--find-links", &url("wheels")]);
        uv.arg("--python").arg(tools.join("bin/python-for-wasi"));
        uv
    };
    let failure = format!("cannot install {REQUIREMENTS}: the output above says why");

    let scratch = tempfile::tempdir()?;
    let (mut resolve, resolved) = (uv("compile"), scratch.path().join(REQUIREMENTS));
    resolve.args([REQUIREMENTS, "--no-header", "--annotation-style", "line", "--output-file"]);
    ensure!(succeeds(build, resolve.arg(&resolved))?, failure);
    let resolution = Resolution(fs::read_to_string(resolved)?);

    let mut install = uv("install");
    // Without `--reinstall`, a local package would stay as it was.
    install.args(["--exact", "--reinstall", "--link-mode", "copy", "--target", FOLDER]);
    install.args(["-r", REQUIREMENTS, "--constraint", &url("constraints.txt")]);
    // Or uv would get around the engine's version by going back to pydantic 1, which has no core.
    if resolution.has_pydantic_core() {
        install.args(["--constraint", &url("pydantic.txt")]);
    }
    ensure!(
        succeeds(build, &mut install)?,
        "{failure}. Of these, only one version works, as the engine has their native code: {PYDANTIC}, {}",
        NATIVE.trim().replace('\n', ", ")
    );
    fs::write(build.folder.join(FOLDER).join(".gitignore"), "*\n")?;
    Ok(resolution)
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
        ("overrides.txt", OVERRIDES),
        ("pydantic.txt", "pydantic>=2"),
        ("for_wasi.py", include_str!("for_wasi.py")),
        ("bin/python-for-wasi", stand_in),
    ] {
        let path = folder.join(name);
        if fs::read(&path).ok().as_deref() != Some(text.as_bytes()) {
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        }
        fs::set_permissions(path, fs::Permissions::from_mode(0o700))?;
    }
    write_alias(build, &folder)?;
    Ok(folder)
}

fn write_alias(build: &Build, tools: &Path) -> Result<()> {
    let wheel = tools.join(format!("wheels/{ALIAS}-py3-none-any.whl"));
    if wheel.exists() {
        return Ok(());
    }
    let scratch = tempfile::tempdir_in(tools)?;
    let [content, made] = [&format!("{ALIAS}.dist-info"), "zip"].map(|it| scratch.path().join(it));
    fs::create_dir(&content)?;
    ALIAS_FILES.iter().try_for_each(|(name, text)| fs::write(content.join(name), text))?;
    let mut zip = Command::new(tools.join("bin/python"));
    zip.args(["-I", "-m", "zipfile", "--create"]).args([&made, &content]);
    ensure!(succeeds(build, &mut zip)?, "cannot write {}", wheel.display());
    fs::create_dir_all(tools.join("wheels"))?;
    Ok(fs::rename(made, wheel)?)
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
    fn a_package_is_the_projects_own_unless_another_needs_it() {
        let text = "a==1  # via -r requirements.txt\nb==1  # via -r more.txt, a\nc==1  # via a, b\n\
            d @ file:///d  # via --override o.txt, -r more.txt\n";
        assert_eq!(Vec::from_iter(Resolution(text.into()).own()), ["a", "d"]);
    }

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
