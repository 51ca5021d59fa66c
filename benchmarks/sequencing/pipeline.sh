#!/usr/bin/env bash
# The tools of the sequencing example, without Spotline, on all cores. It writes bams/SAMPLE.bam with
# its index, and variants.vcf.gz with its index. Sample names and paths must have no spaces.
#
# With a BATCH_PAIRS above 0, one single-threaded bwa aligns each batch of the example, so the results
# must equal the example's. With 0, one bwa with a thread per core aligns each lane.
set -euo pipefail
if (($# != 4)); then
  echo "usage: $0 INPUT_DIRECTORY OUTPUT_DIRECTORY BATCH_PAIRS REGION_LENGTH" >&2
  exit 2
fi
input_directory=$(realpath "$1")
batch_pair_count=$3
region_length=$4
core_count=$(nproc)
reference=$input_directory/genome.fa
export input_directory batch_pair_count reference
mkdir "$2"
cd "$2"
mkdir bams work

# Runs the function $1 on each line of the standard input, $2 at a time.
run_in_parallel() {
  export -f "${1?}" align_reads
  xargs --no-run-if-empty -L 1 -P "$2" bash -euo pipefail -c "$1"' "$@"' bash
}

list_lanes() {
  tail -n +2 "$input_directory/samples.csv" | awk -F, '{ printf "%s %04d %s %s\n", $1, NR, $2, $3 }'
}

split_file() {
  gzip -dc "$input_directory/$2" | split -d -a 6 -l $((4 * batch_pair_count)) --additional-suffix=".$3" - "work/$1."
}

# Arguments: the sample, the thread count, the mates' files and the output.
align_reads() {
  bwa mem -v 1 -K 100000000 -t "$2" -R "@RG\tID:$1\tSM:$1" "$reference" "$3" "$4" 2>>work/bwa.log |
    samtools fixmate -m -u - - | samtools sort -@ $(($2 - 1)) -l 1 -o "$5" 2>>work/samtools.log
}

align_batch() {
  align_reads "$(basename "$1" | cut -d . -f 1)" 1 "$1" "${1%.r1}.r2" "${1%.r1}.bam"
  rm "$1" "${1%.r1}.r2"
}

mark_duplicates() {
  samtools merge -c -p -u -@ "$2" -o - "work/$1".*.bam |
    samtools markdup -@ "$2" --write-index - "bams/$1.bam##idx##bams/$1.bam.bai"
  rm "work/$1".*.bam
}

# Arguments: the region's index, the region and the sample.
call_region() {
  bcftools mpileup --no-version -Ou -a AD,DP --gvcf 1 -f "$reference" -r "$2" "bams/$3.bam" 2>>work/bcftools.log |
    bcftools call --no-version -m --gvcf 1 -Ob -o "work/$1.$3.gvcf" 2>>work/bcftools.log
}

# Arguments: the region's index, the region and the samples.
merge_region() {
  local files=("${@:3}")
  files=("${files[@]/#/work/$1.}")
  files=("${files[@]/%/.gvcf}")
  if ((${#files[@]} > 1)); then
    bcftools merge --no-version --no-index --gvcf "$reference" -Ou "${files[@]}" 2>>work/bcftools.log
  else
    cat "${files[@]}"
  fi | bcftools view --no-version --min-ac 1 -Ob -o "work/$1.bcf"
}

list_regions() {
  awk -v step="$region_length" '{ for (start = 0; start < $2; start += step) printf "%06d %s:%d-%d\n", count++, $1, start + 1, start + step }' "$reference.fai"
}

mapfile -t samples < <(list_lanes | awk '!seen[$1]++ { print $1 }')
if ((batch_pair_count > 0)); then
  list_lanes | awk '{ print $1 "." $2, $3, "r1"; print $1 "." $2, $4, "r2" }' | run_in_parallel split_file "$core_count"
  printf '%s\n' work/*.r1 | run_in_parallel align_batch "$core_count"
else
  list_lanes | while read -r sample lane first second; do
    align_reads "$sample" "$core_count" "$input_directory/$first" "$input_directory/$second" "work/$sample.$lane.bam"
  done
fi
echo "alignment_end_seconds=$SECONDS"

printf "%s $((core_count / ${#samples[@]} + 1))\n" "${samples[@]}" | run_in_parallel mark_duplicates "$core_count"

for sample in "${samples[@]}"; do list_regions | sed "s/\$/ $sample/"; done | run_in_parallel call_region "$core_count"
list_regions | sed "s/\$/ ${samples[*]}/" | run_in_parallel merge_region "$core_count"
bcftools concat --no-version --threads "$core_count" -Oz -o variants.vcf.gz work/*.bcf 2>>work/bcftools.log
bcftools index --tbi variants.vcf.gz
rm -r work
