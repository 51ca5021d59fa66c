#!/bin/bash
# Copies the stack's options from an SSM parameter to OPTIONS_FILE, and restarts the coordinator and
# the driver if they have changed. Never run on AWS.
# Usage: update-options.sh PARAMETER_NAME ADDRESS OPTIONS_FILE
set -euo pipefail
parameter_name=$1
address=$2
options_file=$3

value=$(aws ssm get-parameter --name "$parameter_name" --query Parameter.Value --output text)
{
  read -r max_spot_count max_on_demand_count
  read -r coordinator_options
  read -r driver_options
} <<<"$value"
cat >"$options_file.new" <<END
COORDINATOR_OPTIONS="--address $address:7000 $coordinator_options --autoscale $max_spot_count --max-on-demand $max_on_demand_count"
DRIVER_OPTIONS="$driver_options --max-machines $((max_spot_count + max_on_demand_count))"
END
if [[ ! -e $options_file || $(<"$options_file") != "$(<"$options_file.new")" ]]; then
  mv "$options_file.new" "$options_file"
  systemctl restart spotline-coordinator spotline-ec2-driver
fi
