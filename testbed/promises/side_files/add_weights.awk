# Reads the table and then the rows. It prints them in two halves, so a kill truncates its output.
BEGIN { FS = OFS = "," }
NR == FNR { weights[$1] = $2; next }
{ lines[++line_count] = $1 OFS ($2 * 31 + weights[$1]) % 1000003 }
END {
  for (line_index = 1; line_index <= line_count; line_index++) {
    print lines[line_index]
    if (line_index == int(line_count / 2) && system("sleep 0.3") != 0) exit 1
  }
}
