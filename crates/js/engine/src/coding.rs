//! Compression, in steps of bounded size.

use brotli_decompressor::{BrotliDecompressStream, BrotliResult, BrotliState, StandardAlloc};
use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};
use rquickjs::convert::List;

use crate::values::{Bytes, Closure, OrThrow, Result, closure, export};

const STEP_BYTES: usize = 64 << 10;
const WINDOW_BITS: u8 = 15;

export!(coder(format, packs));

enum Coder {
    Deflate(Compress),
    Inflate(Decompress),
    Brotli(Box<BrotliState<StandardAlloc, StandardAlloc, StandardAlloc>>),
}

fn coder(format: String, packs: bool) -> Result<Closure> {
    let (level, heap) = (Compression::default(), StandardAlloc::default());
    let mut coder = match (&*format, packs) {
        ("gzip", true) => Coder::Deflate(Compress::new_gzip(level, WINDOW_BITS)),
        ("gzip", false) => Coder::Inflate(Decompress::new_gzip(WINDOW_BITS)),
        ("deflate" | "deflate-raw", true) => {
            Coder::Deflate(Compress::new(level, format == "deflate"))
        }
        ("deflate" | "deflate-raw", false) => Coder::Inflate(Decompress::new(format == "deflate")),
        ("brotli", false) => Coder::Brotli(Box::new(BrotliState::new_strict(heap, heap, heap))),
        _ => Err(format!("the format {format} is not supported"))?,
    };
    Ok(closure!(move |input: Bytes, is_last| OrThrow(coder.step(&input, is_last))))
}

impl Coder {
    /// How much of the input it took, what it made, and whether the packed data has ended.
    fn step(&mut self, input: &[u8], is_last: bool) -> Result<List<(u64, Bytes, bool)>> {
        let mut output = Vec::with_capacity(STEP_BYTES);
        let (taken, has_ended) = match self {
            Coder::Deflate(coder) => {
                let flush = if is_last { FlushCompress::Finish } else { FlushCompress::None };
                let before = coder.total_in();
                let status = coder.compress_vec(input, &mut output, flush)?;
                (coder.total_in() - before, status == Status::StreamEnd)
            }
            Coder::Inflate(coder) => {
                let before = coder.total_in();
                let status = coder.decompress_vec(input, &mut output, FlushDecompress::None)?;
                (coder.total_in() - before, status == Status::StreamEnd)
            }
            Coder::Brotli(state) => {
                output.resize(STEP_BYTES, 0);
                let (mut left, mut room, mut taken, mut made) = (input.len(), STEP_BYTES, 0, 0);
                let result = BrotliDecompressStream(
                    &mut left,
                    &mut taken,
                    input,
                    &mut room,
                    &mut made,
                    &mut output,
                    &mut 0,
                    state,
                );
                output.truncate(made);
                if matches!(result, BrotliResult::ResultFailure) {
                    Err("the data is not valid Brotli")?;
                }
                (taken as u64, matches!(result, BrotliResult::ResultSuccess))
            }
        };
        Ok(List((taken, Bytes(output), has_ended)))
    }
}
