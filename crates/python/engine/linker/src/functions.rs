//! Numbers the functions of all libraries, and finds the one that each import stands for.
//!
//! The first library is the engine's own, and may stand in for others' functions:
//! - Its export `__wrap_NAME` takes their calls to `NAME`, even within the library that defines it.
//! - Its export `shim:INTERFACE#NAME` takes their calls to that function of WASI.
//! - Its export `shim-own:INTERFACE#NAME` takes its own.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use wasmparser::{FuncType, Import};

use crate::library::Library;
use crate::sqlite;

/// The import that runs every library's constructors.
pub const CONSTRUCT: &str = "construct_libraries";

#[derive(Clone, Copy, PartialEq)]
enum Target {
    Host(usize),
    Defined(usize, usize),
    Added(usize),
}

pub struct Functions<'a> {
    pub types: Vec<FuncType>,
    /// The linked module's imports, with their types.
    pub host: Vec<(&'a str, &'a str, u32)>,
    /// Imports that no library defines, with their types. They come last.
    pub added: Vec<(&'a str, u32)>,
    /// For each library, the new numbers of its types.
    pub type_numbers: Vec<Vec<u32>>,
    /// For each library, the new numbers of its functions.
    pub numbers: Vec<Vec<u32>>,
    /// By name, from the first library that has it.
    pub exports: BTreeMap<&'a str, u32>,
}

fn position_in<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|it| *it == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

fn definition(libraries: &[Library], name: &str) -> Option<(usize, usize)> {
    libraries.iter().enumerate().find_map(|(number, library)| {
        Some((number, library.defined(*library.exported_functions.get(name)?)?))
    })
}

fn resolve(libraries: &[Library], importer: usize, import: &Import) -> Option<(usize, usize)> {
    let (stand_in, plain) = match import.module.split_once('@') {
        Some((interface, _)) if importer == 0 => {
            return definition(libraries, &format!("shim-own:{interface}#{}", import.name));
        }
        Some((interface, _)) => (format!("shim:{interface}#{}", import.name), None),
        None => (format!("__wrap_{}", import.name), definition(libraries, import.name)),
    };
    definition(libraries, &stand_in).filter(|_| importer != 0).or(plain)
}

impl<'a> Functions<'a> {
    pub fn of(libraries: &[Library<'a>]) -> Result<Functions<'a>> {
        let (mut types, mut host, mut added) = (Vec::new(), Vec::new(), Vec::new());
        let mut number_of = |ty: &FuncType| position_in(&mut types, ty.clone()) as u32;
        let type_numbers: Vec<Vec<_>> =
            libraries.iter().map(|it| it.types.iter().map(&mut number_of).collect()).collect();
        let mut targets = Vec::new();
        for (number, library) in libraries.iter().enumerate() {
            let mut own = Vec::new();
            for (import, ty) in &library.imported_functions {
                let ty = type_numbers[number][*ty as usize];
                own.push(match resolve(libraries, number, import) {
                    Some((other, at)) => {
                        let found = type_numbers[other][libraries[other].functions[at] as usize];
                        ensure!(found == ty, "{} has two types", import.name);
                        Target::Defined(other, at)
                    }
                    None if import.module == "env" => {
                        Target::Added(position_in(&mut added, (import.name, ty)))
                    }
                    None => Target::Host(position_in(&mut host, (import.module, import.name, ty))),
                });
            }
            own.extend((0..library.functions.len()).map(|at| Target::Defined(number, at)));
            for (name, index) in library.exported_functions.iter().filter(|_| number != 0) {
                if let Some((engine, at)) = definition(libraries, &format!("__wrap_{name}")) {
                    own[*index as usize] = Target::Defined(engine, at);
                }
            }
            for (index, at) in sqlite::replacements(library, &libraries[0])? {
                own[index as usize] = Target::Defined(0, at);
            }
            targets.push(own);
        }
        let mut firsts = vec![host.len()];
        for library in libraries {
            firsts.push(firsts[firsts.len() - 1] + library.functions.len());
        }
        let number = |target: &Target| match *target {
            Target::Host(at) => at as u32,
            Target::Defined(library, at) => (firsts[library] + at) as u32,
            Target::Added(at) => (firsts[libraries.len()] + at) as u32,
        };
        let numbers: Vec<Vec<_>> =
            targets.iter().map(|it| it.iter().map(number).collect()).collect();
        let mut exports = BTreeMap::new();
        for (library, numbers) in libraries.iter().zip(&numbers) {
            for (name, index) in &library.exported_functions {
                exports.entry(*name).or_insert(numbers[*index as usize]);
            }
        }
        Ok(Functions { types, host, added, type_numbers, numbers, exports })
    }
}
