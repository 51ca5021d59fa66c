#!/bin/bash
# Turns an Amazon Linux 2023 machine of spotline.yaml into a worker, a coordinator or a client. Never run on AWS.
# Usage: install.sh worker|coordinator|client RELEASE_BUCKET
# Needs AWS_REGION and, on a coordinator, OPTIONS_PARAMETER.
set -euo pipefail
readonly METADATA_URL=http://169.254.169.254/latest
role=$1
release_bucket=$2

print_metadata() {
  local token
  token=$(curl --fail --silent --request PUT --header 'X-aws-ec2-metadata-token-ttl-seconds: 60' "$METADATA_URL/api/token")
  curl --fail --silent --header "X-aws-ec2-metadata-token: $token" "$METADATA_URL/meta-data/$1"
}

# Uses the machine's first instance store volume, if it has one, instead of the EBS volume.
mount_instance_store() {
  local device
  device=$(find /dev/disk/by-id -name 'nvme-Amazon_EC2_NVMe_Instance_Storage_*' -print -quit)
  if [[ -n $device ]]; then
    mkfs.xfs -K "$device"
    mkdir "$1"
    mount --options noatime "$device" "$1"
  fi
}

dnf install --assumeyes java-25-amazon-corretto-devel
dnf install --assumeyes bubblewrap || echo "without bubblewrap, commands can use no environment" >&2
useradd --system --create-home spotline
mkdir /etc/spotline
aws s3 cp "s3://$release_bucket/credentials.tar.gz" - | tar -xz -C /etc/spotline
chown -R spotline /etc/spotline/credentials
cp /opt/spotline/deploy/{systemd,aws}/*.service /etc/systemd/system/
address=$(print_metadata local-ipv4)
cat >/etc/spotline/environment <<END
SPOTLINE_COORDINATORS=10.42.0.11:7000,10.42.0.12:7000,10.42.0.13:7000
SPOTLINE_CREDENTIALS=/etc/spotline/credentials
AWS_REGION=$AWS_REGION
# Workers reach S3 only through this region's endpoint, so a submission must not accept another.
SPOTLINE_S3_OTHER_REGIONS=off
SPOTLINE_S3_REQUESTER_PAYS=${SPOTLINE_S3_REQUESTER_PAYS:-}
END

if [[ $role == coordinator ]]; then
  cat >>/etc/spotline/environment <<END
ADDRESS=$address
OPTIONS_PARAMETER=$OPTIONS_PARAMETER
END
  for service in spotline-coordinator spotline-ec2-driver; do
    mkdir "/etc/systemd/system/$service.service.d"
    printf '[Service]\nEnvironmentFile=/etc/spotline/options\n' >"/etc/systemd/system/$service.service.d/options.conf"
  done
  systemctl enable spotline-coordinator spotline-ec2-driver
  # Its first run starts the other two.
  systemctl enable --now spotline-options
elif [[ $role == worker ]]; then
  machine_id=$(print_metadata instance-id)
  zone=$(print_metadata placement/availability-zone)
  pool=$(print_metadata instance-life-cycle)
  # The driver's pools are on-demand, and each spot instance type.
  [[ $pool != spot ]] || pool=$(print_metadata instance-type)
  cat >>/etc/spotline/environment <<END
WORKER_OPTIONS="--host $address --port 7003 --machine-id $machine_id --pool $pool --zone $zone --cloud aws --drain-on-rebalance"
END
  mount_instance_store /var/lib/spotline-worker
  sed --in-place 's/^#SuccessAction=/SuccessAction=/' /etc/systemd/system/spotline-worker.service
  systemctl enable --now spotline-worker
fi
