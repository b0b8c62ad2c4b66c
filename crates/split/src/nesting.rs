//! How deeply an upload may nest, and how far its nested components may unfold.
//!
//! Wasm's tools read nested types and components by recursion, and unfold each instantiation. So a few kilobytes can
//! overflow their stack, or keep them busy for ever. This check comes before all that reads an upload. It passes what it
//! cannot parse, for the compiler to name that fault.

use wasmparser::{
    BinaryReader, ComponentAlias, ComponentExternalKind, ComponentInstance,
    ComponentOuterAliasKind, ComponentType, ComponentTypeDeclaration, ComponentTypeRef, Encoding,
    Parser, Payload,
};

pub const DEPTH_MAX: usize = 32;
/// A toolchain makes one for each interface that a component exports.
pub const INSTANCES_MAX: u16 = 1000;

const TYPE_DECLARATION: u8 = 0x01;
const COMPONENT_TYPE: u8 = 0x41;
const INSTANCE_TYPE: u8 = 0x42;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Excess {
    #[error("the component nests components more than {DEPTH_MAX} deep")]
    Components,
    #[error("the component nests types more than {DEPTH_MAX} deep")]
    Types,
    #[error("the component instantiates nested components more than {INSTANCES_MAX} times")]
    Instances,
    #[error("the component instantiates a component that it imports or takes from an instance")]
    UnknownComponent,
}

enum Stop {
    Excess(Excess),
    Malformed,
}

impl From<wasmparser::BinaryReaderError> for Stop {
    fn from(_: wasmparser::BinaryReaderError) -> Stop {
        Stop::Malformed
    }
}

/// A component or a module that is being read.
#[derive(Default)]
struct Level {
    is_module: bool,
    /// For each component that it can name, how many instances one instantiation makes, if that is known.
    components: Vec<Option<u16>>,
    instances: u16,
}

pub fn check(upload: &[u8]) -> Result<(), Excess> {
    let mut levels = Vec::new();
    for payload in Parser::new(0).parse_all(upload).map_while(Result::ok) {
        if let Err(Stop::Excess(excess)) = read(upload, payload, &mut levels) {
            return Err(excess);
        }
    }
    Ok(())
}

fn require(holds: bool, excess: Excess) -> Result<(), Stop> {
    holds.then_some(()).ok_or(Stop::Excess(excess))
}

fn read(upload: &[u8], payload: Payload, levels: &mut Vec<Level>) -> Result<(), Stop> {
    match payload {
        Payload::Version { encoding, .. } => {
            require(levels.len() <= DEPTH_MAX, Excess::Components)?;
            levels.push(Level { is_module: encoding == Encoding::Module, ..Level::default() });
        }
        Payload::End(_) => {
            let inner = levels.pop().filter(|it| !it.is_module);
            if let Some((inner, outer)) = inner.zip(levels.last_mut()) {
                outer.components.push(Some(1 + inner.instances));
            }
        }
        Payload::ComponentTypeSection(types) => {
            let mut reader =
                BinaryReader::new(upload.get(types.range()).ok_or(Stop::Malformed)?, 0);
            for _ in 0..reader.read_var_u32()? {
                if !skip_nested_type(&mut reader, 1)? {
                    reader.read::<ComponentType>()?;
                }
            }
        }
        other => {
            let (level, outer) = levels.split_last_mut().ok_or(Stop::Malformed)?;
            level.read(other, outer)?;
        }
    }
    Ok(())
}

/// Says whether the next type is one that declares others. Any other is left unread.
fn skip_nested_type(reader: &mut BinaryReader, depth: usize) -> Result<bool, Stop> {
    if !matches!(reader.clone().read_u8()?, COMPONENT_TYPE | INSTANCE_TYPE) {
        return Ok(false);
    }
    require(depth <= DEPTH_MAX, Excess::Types)?;
    reader.read_u8()?;
    for _ in 0..reader.read_var_u32()? {
        let mut ahead = reader.clone();
        if ahead.read_u8()? == TYPE_DECLARATION && skip_nested_type(&mut ahead, depth + 1)? {
            *reader = ahead;
        } else {
            reader.read::<ComponentTypeDeclaration>()?;
        }
    }
    Ok(true)
}

impl Level {
    fn component(&self, index: u32) -> Result<Option<u16>, Stop> {
        self.components.get(index as usize).copied().ok_or(Stop::Malformed)
    }

    fn read(&mut self, section: Payload, outer: &[Level]) -> Result<(), Stop> {
        use ComponentExternalKind::Component;
        match section {
            Payload::ComponentImportSection(imports) => {
                for import in imports {
                    if let ComponentTypeRef::Component(_) = import?.ty {
                        self.components.push(None);
                    }
                }
            }
            Payload::ComponentExportSection(exports) => {
                for export in exports {
                    let export = export?;
                    if export.kind == Component {
                        self.components.push(self.component(export.index)?);
                    }
                }
            }
            Payload::ComponentAliasSection(aliases) => {
                for alias in aliases {
                    match alias? {
                        ComponentAlias::InstanceExport { kind: Component, .. } => {
                            self.components.push(None)
                        }
                        ComponentAlias::Outer {
                            kind: ComponentOuterAliasKind::Component,
                            count,
                            index,
                        } => {
                            let mut outwards = std::iter::once(&*self).chain(outer.iter().rev());
                            let owner = outwards.nth(count as usize).ok_or(Stop::Malformed)?;
                            self.components.push(owner.component(index)?);
                        }
                        _ => {}
                    }
                }
            }
            Payload::ComponentInstanceSection(instances) => {
                for instance in instances {
                    if let ComponentInstance::Instantiate { component_index, .. } = instance? {
                        let made = self.component(component_index)?;
                        self.instances += made.ok_or(Stop::Excess(Excess::UnknownComponent))?;
                        require(self.instances <= INSTANCES_MAX, Excess::Instances)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}
