//! The records of [preparing](torpor_model::preparation). Neither has a note, so no upload is taken for one.
//!
//! | Record | Its name | `run` | `rest` |
//! |---|---|---|---|
//! | Image | From its recipe | As a service's, or that sealed: AES-GCM, and then its nonce | Nothing |
//! | Preparer, shared | From its module and its machine | Native code | Nothing |
//!
//! Invariant: a prepared memory leaves this file only as an image, sealed if it has a key. No base is made from one.
//!
//! No record needs a preparer, so it lasts until the next collection.

use bytes::Bytes;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use torpor_model::Digest;
use torpor_model::preparation::{ImageKey, ImageRef};
use torpor_packs::{Codec, Draft, Record};
use torpor_split::{Damaged, Image};

use super::Needs;

pub fn preparer_record(name: Digest, code: &[u8]) -> Record {
    let (run, run_codec, needs) = (code, Codec::Lz4, &[]);
    Draft { name, engine: None, shared: true, shape: None, needs, run, run_codec, rest: &[] }.seal()
}

pub(super) fn image_record(
    ImageRef { name, key }: ImageRef,
    image: &Image,
    needs: Needs,
) -> Record {
    let mut run = image.encode();
    if let Some(key) = key {
        // One that is made again has the same key, and other contents.
        let nonce: [u8; NONCE_LEN] = rand::random();
        let unique = Nonce::assume_unique_for_key(nonce);
        let sealed = cipher(key).seal_in_place_append_tag(unique, Aad::empty(), &mut run);
        sealed.expect("an image is short enough");
        run.extend(nonce);
    }
    let (run, run_codec, needs) = (&run, Codec::Raw, &[needs.engine, needs.base]);
    Draft { name, engine: None, shared: false, shape: None, needs, run, run_codec, rest: &[] }
        .seal()
}

/// The image in the `run` of a service's record, or of a prepared one.
pub(crate) fn open_image(run: Bytes, key: Option<ImageKey>) -> Result<Image, Damaged> {
    let Some(key) = key else { return Image::decode(run) };
    let (sealed, nonce) = run.split_last_chunk().ok_or(Damaged)?;
    let (mut plain, nonce) = (sealed.to_vec(), Nonce::assume_unique_for_key(*nonce));
    let bytes = cipher(key).open_in_place(nonce, Aad::empty(), &mut plain).or(Err(Damaged))?.len();
    plain.truncate(bytes);
    Image::decode(plain.into())
}

fn cipher(key: ImageKey) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key.0).expect("it has the right length"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sealed_image_opens_only_with_its_key() {
        let image = Image { pages: 1, globals: vec![0x7777_7777; 8], patch: Default::default() };
        let (name, key) = (Digest::of(b""), Some(ImageKey([1; 16])));
        let needs = Needs { engine: Digest::of(b"e"), base: Digest::of(b"b") };
        let [one, other] = [(); 2].map(|()| image_record(ImageRef { name, key }, &image, needs));
        let run = one.run().unwrap();
        assert!(run != other.run().unwrap());
        assert!(memchr::memmem::find(one.bytes(), &image.encode()[4..12]).is_none());
        assert_eq!(open_image(run.clone(), key), Ok(image));
        assert_eq!(open_image(run, Some(ImageKey([2; 16]))), Err(Damaged));
    }
}
