//! The range check of `docs/reference/range-check.md`.

use aes::Aes128;
use aes::cipher::KeyInit;
use duet_dpf::{CheckedRows, Party, RangeLimits, RowTotal};

use super::{Reference, SENT_PAYLOAD_BYTES, derive_bytes, derive_cipher, encrypt};

const PROJECTION_COUNT: usize = 1200;

/// One party's values after its pass over the rows.
pub struct RangeReference {
    fingerprint: Vec<u8>,
    upload_secret: Vec<u8>,
    zero_tag: u32,
    /// Each quotient with its modulus.
    quotients: Vec<(u64, u64)>,
    transfer_seed: Vec<u8>,
    transfer_cipher: Aes128,
    key_offsets: Vec<u64>,
}

impl Reference {
    pub fn start_range_check(
        &self,
        party: Party,
        [public_share, secret_share]: [&[u8]; 2],
        (secret, limits, checked_rows): (&[u8; 32], RangeLimits, &CheckedRows),
    ) -> RangeReference {
        let has_cells = *checked_rows == CheckedRows::AllInCells && self.row_count >= 65_536;
        let section_rows = if self.row_count >= 2 * self.section_rows { self.section_rows } else { self.row_count };
        let run_length = [2048, 1024].into_iter().find(|length| section_rows >= 128 * length).unwrap_or(512);
        let mut positions = match checked_rows {
            CheckedRows::AllInCells if has_cells => vec![u32::MAX - 1],
            CheckedRows::All | CheckedRows::AllInCells => vec![u32::MAX],
            CheckedRows::Sampled { public_rows } => {
                public_rows.iter().map(|&row| self.get_position(row as usize) as u32).collect()
            }
        };
        positions.sort();
        positions.dedup();
        let bounds = [limits.embedding_norm, limits.bias, limits.count, limits.activity];
        let input = [secret, bytemuck::cast_slice(&bounds), bytemuck::cast_slice(&positions)].concat();
        let seed = derive_bytes("v3 range seed", &input, 32);
        let cipher = derive_cipher("v3 range key", &seed);

        let (mut activities, mut scalars) = ([[0_i64; 256]; 2], [[[0_i64; 64]; 2]; 5]);
        let (mut embeddings, mut cell_tables) = ([[[0_i64; 64]; 16]; 3], [[[0_i64; 64]; 64]; 2]);
        for (row, share) in self.evaluate_update(party, public_share, secret_share).into_iter().enumerate() {
            let position = self.get_position(row);
            for (table, sums) in activities.iter_mut().enumerate() {
                let first_bucket = read_integer(&cipher, 0, 2 * (position / 32) + table, 1) as usize;
                sums[(first_bucket + position % 32) % 256] += i64::from(share.lanes[66]);
            }
            let is_sampled = read_integer(&cipher, 1, position / 128, 1) as usize % 128 == position % 128;
            if is_sampled
                || !matches!(checked_rows, CheckedRows::Sampled { .. })
                || positions.contains(&(position as u32))
            {
                let row_secret = encrypt(&cipher, (2 << 64) + position as u128);
                let get_byte = |index: usize| usize::from(row_secret.to_le_bytes()[index]);
                let get_signed = |lane: usize| i64::from(share.lanes[lane] ^ -((row_secret >> lane & 1) as i32));
                for (table, buckets) in embeddings.iter_mut().enumerate() {
                    (0..64).for_each(|lane| buckets[get_byte(9 + table) % 16][lane] += get_signed(lane));
                }
                for (table, buckets) in cell_tables.iter_mut().enumerate().filter(|_| has_cells) {
                    let bucket = get_byte(12 + table) % 64;
                    let signs = read_integer(&cipher, 5, 64 * (2 * (position / run_length) + table) + bucket, 8);
                    (0..64).for_each(|lane| {
                        buckets[bucket][lane] += i64::from(share.lanes[lane]) * (1 - 2 * (signs >> lane & 1) as i64)
                    });
                }
                let residual = share.checksum.wrapping_sub(RowTotal::new(share.lanes).checksum) as u32;
                let values = (64..68).map(get_signed).chain([residual.into()]);
                for (tables, value) in scalars.iter_mut().zip(values) {
                    (0..2).for_each(|table| tables[table][get_byte(12 + table) % 64] += value);
                }
            }
        }

        let [norm, bias, count, activity] = bounds.map(i64::from);
        let mut projections = Vec::from_iter(activities.concat().into_iter().map(|sum| (sum, 0, 22 * activity)));
        projections.extend(scalars[0].concat().into_iter().map(|sum| (sum, -29 * bias, 29 * bias)));
        projections.extend(scalars[1].concat().into_iter().map(|sum| (sum, -29 * count, 29 * count)));
        let get_weight = |list: usize, lane: usize| match read_integer(&cipher, 3, 64 * list + lane, 1) % 8 {
            0..2 => 0,
            2..5 => 1,
            _ => -1,
        };
        let project =
            |list: usize, lanes: &[i64; 64]| (0..64).map(|lane| get_weight(list, lane) * lanes[lane]).sum::<i64>();
        let factor = if has_cells && section_rows < 1 << 20 { 62 } else { 56 };
        for index in 0..3 * 16 * 9 {
            let sum = if has_cells {
                let (grouping, group, mut buckets) = (index / 16, index % 16, Vec::from_iter(0..64));
                buckets.sort_by_key(|bucket| read_integer(&cipher, 6, 64 * grouping + bucket, 8));
                buckets[4 * group..][..4]
                    .iter()
                    .map(|&bucket| project(grouping, &cell_tables[grouping % 2][bucket]))
                    .sum()
            } else {
                let (table, bucket, projection) = (index / 144, index / 9 % 16, index % 9);
                project(9 * table + projection, &embeddings[table][bucket])
            };
            projections.push((sum, -factor * norm, factor * norm));
        }
        let compute_quotient = |(index, (sum, low, high)): (usize, (i64, i64, i64))| {
            let modulus = 3 * ((1 << 32) / (3 * (high - low).max(1) as u64));
            let value = sum + read_integer(&cipher, 4, index, 4) as i64 - if party == Party::Leader { low } else { 0 };
            ((u64::from(value as u32) * modulus) >> 32, modulus)
        };

        let leaf_nonce = &public_share[public_share.len() - SENT_PAYLOAD_BYTES - 16..][..16];
        let upload_secret = derive_bytes("v3 upload secret", &[&seed, leaf_nonce].concat(), 32);
        let zero_sums = scalars[3..].concat().concat().into_iter().flat_map(|sum| (sum as u32).to_le_bytes());
        let zero_tag = derive_bytes("v3 zero tag", &[upload_secret.clone(), zero_sums.collect()].concat(), 4);
        let transfer_seed = derive_bytes("v3 transfer seed", &[leaf_nonce, &secret_share[..16]].concat(), 16);
        RangeReference {
            fingerprint: derive_bytes("v3 range fingerprint", &seed, 16),
            upload_secret,
            zero_tag: bytemuck::pod_read_unaligned(&zero_tag),
            quotients: projections.into_iter().enumerate().map(compute_quotient).collect(),
            transfer_cipher: Aes128::new_from_slice(&transfer_seed).unwrap(),
            transfer_seed,
            key_offsets: bytemuck::pod_collect_to_vec(secret_share.get(7352..).unwrap_or_default()),
        }
    }
}

impl RangeReference {
    /// Returns the helper's encoded message, in which it adds `deviations` to its quotients.
    pub fn create_choices(&self, deviations: &[(usize, i64)]) -> Vec<u8> {
        let mut shifts = [0; PROJECTION_COUNT / 4];
        for index in 0..PROJECTION_COUNT {
            let key_index = (3 * u128::from(read_integer(&self.transfer_cipher, 0, index, 8))) >> 64;
            let shift = (self.get_quotient(index, deviations) + 3 - key_index as u64) % 3;
            shifts[index / 4] |= (shift as u8) << (2 * (index % 4));
        }
        [&self.fingerprint[..], &300_u32.to_le_bytes(), &shifts].concat()
    }

    /// Returns the leader's encoded message.
    pub fn answer_choices(&self, choices: &[u8]) -> Vec<u8> {
        let quotients =
            Vec::from_iter(self.quotients.iter().flat_map(|&(quotient, _)| (quotient as u32).to_le_bytes()));
        let salt_input = [&self.transfer_seed[..], &self.zero_tag.to_le_bytes(), &quotients].concat();
        let salt = derive_bytes("v3 answer salt", &salt_input, 16);
        let (hash, mut answer, mut tag) =
            (self.create_hash(choices, &salt), vec![PROJECTION_COUNT as u32], self.zero_tag);
        for (index, &(quotient, modulus)) in self.quotients.iter().enumerate() {
            let get_key = |key: u64| {
                read_integer(&self.transfer_cipher, 0, 4 * index + key as usize, 8)
                    ^ if key < 3 { self.key_offsets[index] } else { 0 }
            };
            let shift = u64::from(choices[20 + index / 4] >> (2 * (index % 4)) & 3);
            let messages = [0, 1, 2].map(|residue| {
                let accepted =
                    [quotient, (quotient + modulus - 1) % modulus].into_iter().find(|value| value % 3 == residue);
                hash(0, index, get_key((residue + 3 - shift) % 3)) ^ hash(1, index, accepted.unwrap_or(get_key(3)))
            });
            answer.extend([messages[0] ^ messages[1], messages[0] ^ messages[2]]);
            tag ^= messages[0];
        }
        answer.push(tag);
        [&salt[..], bytemuck::cast_slice(&answer)].concat()
    }

    /// Returns the XOR of the leader's tag and of the helper's, if the helper adds `guesses` to its quotients.
    pub fn compare_tags(&self, choices: &[u8], answer: &[u8], guesses: &[(usize, i64)]) -> u32 {
        let (hash, words) =
            (self.create_hash(choices, &answer[..16]), bytemuck::pod_collect_to_vec::<_, u32>(&answer[20..]));
        (0..PROJECTION_COUNT).fold(self.zero_tag ^ words[2 * PROJECTION_COUNT], |tag, index| {
            let quotient = self.get_quotient(index, guesses);
            let ciphertext = [0, words[2 * index], words[2 * index + 1]][quotient as usize % 3];
            let key = read_integer(&self.transfer_cipher, 1, index, 8);
            tag ^ ciphertext ^ hash(0, index, key) ^ hash(1, index, quotient)
        })
    }

    fn get_quotient(&self, index: usize, deviations: &[(usize, i64)]) -> u64 {
        let (quotient, modulus) = self.quotients[index];
        let deviation = deviations.iter().find(|deviation| deviation.0 == index).map_or(0, |deviation| deviation.1);
        (quotient as i64 + deviation).rem_euclid(modulus as i64) as u64
    }

    fn create_hash(&self, choices: &[u8], salt: &[u8]) -> impl Fn(u128, usize, u64) -> u32 + use<> {
        let cipher = derive_cipher("v3 comparison key", &[&self.upload_secret, &choices[20..], salt].concat());
        move |domain, index, value| {
            encrypt(&cipher, (domain << 96) + ((index as u128) << 64) + u128::from(value)) as u32
        }
    }
}

/// Returns integer `index` of `byte_count` bytes in a stream.
fn read_integer(cipher: &Aes128, stream: u128, index: usize, byte_count: usize) -> u64 {
    let offset = index * byte_count;
    let block = encrypt(cipher, (stream << 64) + offset as u128 / 16);
    ((block >> (8 * (offset % 16))) % (1 << (8 * byte_count))) as u64
}
