# Never deployed on AWS. See docs/operations/aws.md.
AWSTemplateFormatVersion: "2010-09-09"
Description: A Spotline cluster in one zone, with three coordinators that start spot workers.

Parameters:
  Zone:
    Type: AWS::EC2::AvailabilityZone::Name
  ReleaseBucket:
    Description: An existing private bucket with spotline.tar.gz and credentials.tar.gz.
    Type: String
    AllowedPattern: "[a-z0-9.-]{3,63}"
  InputBucket:
    Description: Another existing bucket in this region that jobs may read, or empty.
    Type: String
    Default: ""
    AllowedPattern: "([a-z0-9.-]{3,63})?"
  InputRequesterPays:
    Description: Whether this account pays for the requests to InputBucket. Applies at creation.
    Type: String
    Default: "false"
    AllowedValues: ["false", "true"]
  InputKmsKey:
    Description: The ARN of the KMS key that encrypts the objects of InputBucket, or empty.
    Type: String
    Default: ""
    AllowedPattern: "(arn:[a-z-]+:kms:[a-z0-9-]+:[0-9]{12}:key/[a-z0-9-]+)?"
  DataKmsKey:
    Description: The ARN of a KMS key to encrypt the data bucket with, or empty for the keys of S3.
    Type: String
    Default: ""
    AllowedPattern: "(arn:[a-z-]+:kms:[a-z0-9-]+:[0-9]{12}:key/[a-z0-9-]+)?"
  SpotTypes:
    Description: The spot pools, which Zone must offer. All are x86-64, with the same number of vCPUs. These have 12.5 Gbit/s.
    Type: String
    Default: m6in.2xlarge,m6idn.2xlarge,r6in.2xlarge,r6idn.2xlarge
    AllowedPattern: "[a-z0-9.-]+(,[a-z0-9.-]+)*"
  OnDemandType:
    Type: String
    Default: m6in.2xlarge
    AllowedPattern: "[a-z0-9.-]+"
  OnDemandPrice:
    Description: The price of OnDemandType in this region, in dollars per hour.
    Type: Number
    MinValue: 0.001
  MaxSpotWorkers:
    Type: Number
    Default: 8
    MinValue: 1
    MaxValue: 1000
  MaxOnDemandWorkers:
    Description: Bought only when spot capacity would miss a deadline. At most MaxSpotWorkers.
    Type: Number
    Default: 0
    MinValue: 0
    MaxValue: 1000
  WorkerDiskGib:
    Description: The EBS volume of each worker. A type with an instance store needs only 20.
    Type: Number
    Default: 200
    MinValue: 20
  ClientType:
    Type: String
    Default: t3.medium
  CoordinatorType:
    Type: String
    Default: m7i.xlarge
  ImageId:
    Type: AWS::SSM::Parameter::Value<AWS::EC2::Image::Id>
    Default: /aws/service/ami-amazon-linux-latest/al2023-ami-kernel-default-x86_64

Conditions:
  HasInputBucket: !Not [!Equals [!Ref InputBucket, ""]]
  HasInputKmsKey: !Not [!Equals [!Ref InputKmsKey, ""]]
  HasDataKmsKey: !Not [!Equals [!Ref DataKmsKey, ""]]

Resources:
  Vpc:
    Type: AWS::EC2::VPC
    Properties:
      CidrBlock: 10.42.0.0/16
      EnableDnsHostnames: true
  InternetGateway:
    Type: AWS::EC2::InternetGateway
  GatewayAttachment:
    Type: AWS::EC2::VPCGatewayAttachment
    Properties:
      VpcId: !Ref Vpc
      InternetGatewayId: !Ref InternetGateway
  RouteTable:
    Type: AWS::EC2::RouteTable
    Properties:
      VpcId: !Ref Vpc
  InternetRoute:
    Type: AWS::EC2::Route
    DependsOn: GatewayAttachment
    Properties:
      RouteTableId: !Ref RouteTable
      DestinationCidrBlock: 0.0.0.0/0
      GatewayId: !Ref InternetGateway
  S3Endpoint:
    Type: AWS::EC2::VPCEndpoint
    Properties:
      VpcId: !Ref Vpc
      ServiceName: !Sub com.amazonaws.${AWS::Region}.s3
      RouteTableIds: [!Ref RouteTable]
  # Coordinators reach the EC2 API through their public addresses.
  CoordinatorSubnet:
    Type: AWS::EC2::Subnet
    Properties:
      VpcId: !Ref Vpc
      AvailabilityZone: !Ref Zone
      CidrBlock: 10.42.0.0/24
      MapPublicIpOnLaunch: true
  # Workers have no public address. They reach S3, which also serves Amazon Linux's packages.
  WorkerSubnet:
    Type: AWS::EC2::Subnet
    Properties:
      VpcId: !Ref Vpc
      AvailabilityZone: !Ref Zone
      CidrBlock: 10.42.16.0/20
  CoordinatorRoutes:
    Type: AWS::EC2::SubnetRouteTableAssociation
    Properties:
      SubnetId: !Ref CoordinatorSubnet
      RouteTableId: !Ref RouteTable
  WorkerRoutes:
    Type: AWS::EC2::SubnetRouteTableAssociation
    Properties:
      SubnetId: !Ref WorkerSubnet
      RouteTableId: !Ref RouteTable
  SecurityGroup:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: Admits only the machines of this Spotline cluster
      VpcId: !Ref Vpc
  ClusterIngress:
    Type: AWS::EC2::SecurityGroupIngress
    Properties:
      GroupId: !Ref SecurityGroup
      SourceSecurityGroupId: !Ref SecurityGroup
      IpProtocol: tcp
      FromPort: 7003
      ToPort: 7003
  CoordinatorGroup:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: The coordinators of this Spotline cluster
      VpcId: !Ref Vpc
  ClientGroup:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: The client of this Spotline cluster
      VpcId: !Ref Vpc
  # The REST API, the workers' endpoint and Raft.
  CoordinatorIngress:
    Type: AWS::EC2::SecurityGroupIngress
    Properties:
      GroupId: !Ref CoordinatorGroup
      SourceSecurityGroupId: !Ref CoordinatorGroup
      IpProtocol: tcp
      FromPort: 7000
      ToPort: 7002
  WorkerIngress:
    Type: AWS::EC2::SecurityGroupIngress
    Properties:
      GroupId: !Ref CoordinatorGroup
      SourceSecurityGroupId: !Ref SecurityGroup
      IpProtocol: tcp
      FromPort: 7001
      ToPort: 7001
  ClientIngress:
    Type: AWS::EC2::SecurityGroupIngress
    Properties:
      GroupId: !Ref CoordinatorGroup
      SourceSecurityGroupId: !Ref ClientGroup
      IpProtocol: tcp
      FromPort: 7000
      ToPort: 7000

  DataBucket:
    Type: AWS::S3::Bucket
    DeletionPolicy: Retain
    UpdateReplacePolicy: Retain
    Properties:
      BucketEncryption: !If
        - HasDataKmsKey
        - ServerSideEncryptionConfiguration:
            # Without a bucket key, each request would count against the quota of KMS.
            - BucketKeyEnabled: true
              ServerSideEncryptionByDefault:
                SSEAlgorithm: aws:kms
                KMSMasterKeyID: !Ref DataKmsKey
        - !Ref AWS::NoValue
      LifecycleConfiguration:
        Rules:
          - Status: Enabled
            AbortIncompleteMultipartUpload:
              DaysAfterInitiation: 2

  StoragePolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Action:
              - s3:AbortMultipartUpload
              - s3:DeleteObject
              - s3:DeleteObjectVersion
              - s3:GetObject
              - s3:ListBucket
              - s3:ListBucketMultipartUploads
              - s3:ListBucketVersions
              - s3:PutObject
            Resource: [!GetAtt DataBucket.Arn, !Sub "${DataBucket.Arn}/*"]
          - Effect: Allow
            Action: s3:GetObject
            Resource:
              - !Sub arn:${AWS::Partition}:s3:::${ReleaseBucket}/spotline.tar.gz
              - !Sub arn:${AWS::Partition}:s3:::${ReleaseBucket}/credentials.tar.gz
          - !If
            - HasDataKmsKey
            - Effect: Allow
              Action: ["kms:Decrypt", "kms:GenerateDataKey"]
              Resource: !Ref DataKmsKey
              Condition:
                StringEquals:
                  kms:ViaService: !Sub s3.${AWS::Region}.amazonaws.com
            - !Ref AWS::NoValue
          - !If
            - HasInputKmsKey
            - Effect: Allow
              Action: kms:Decrypt
              Resource: !Ref InputKmsKey
              Condition:
                StringEquals:
                  kms:ViaService: !Sub s3.${AWS::Region}.amazonaws.com
            - !Ref AWS::NoValue
  # For the machines that run submitted code, which also may not call EC2.
  JobCodePolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Deny
            Action: ["s3:PutObject", "s3:DeleteObject", "s3:DeleteObjectVersion"]
            Resource:
              - !Sub ${DataBucket.Arn}/spotline/decisions/*
              - !Sub ${DataBucket.Arn}/spotline/groups/*
              - !Sub ${DataBucket.Arn}/spotline/jars/*
  # AmazonSSMManagedInstanceCore would also grant every parameter of the account.
  SessionPolicy:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Action:
              - ssm:UpdateInstanceInformation
              - ssmmessages:CreateControlChannel
              - ssmmessages:CreateDataChannel
              - ssmmessages:OpenControlChannel
              - ssmmessages:OpenDataChannel
            Resource: "*"
  WorkerRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal: {Service: ec2.amazonaws.com}
            Action: sts:AssumeRole
      ManagedPolicyArns: [!Ref StoragePolicy, !Ref JobCodePolicy]
  ClientRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal: {Service: ec2.amazonaws.com}
            Action: sts:AssumeRole
      ManagedPolicyArns: [!Ref StoragePolicy, !Ref JobCodePolicy, !Ref SessionPolicy]
  CoordinatorRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Principal: {Service: ec2.amazonaws.com}
            Action: sts:AssumeRole
      ManagedPolicyArns: [!Ref StoragePolicy, !Ref SessionPolicy]
      Policies:
        - PolicyName: run-workers
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action:
                  - ec2:CreateFleet
                  - ec2:DescribeInstances
                  - ec2:DescribeInstanceTypes
                  - ec2:DescribeSpotPriceHistory
                  - ec2:DescribeSubnets
                Resource: "*"
              - Effect: Allow
                Action: ec2:RunInstances
                NotResource: !Sub arn:${AWS::Partition}:ec2:*:*:subnet/*
              - Effect: Allow
                Action: ec2:RunInstances
                Resource: !Sub arn:${AWS::Partition}:ec2:${AWS::Region}:${AWS::AccountId}:subnet/${WorkerSubnet}
              - Effect: Allow
                Action: ec2:CreateTags
                Resource: "*"
                Condition:
                  StringEquals:
                    ec2:CreateAction: [CreateFleet, RunInstances]
              - Effect: Allow
                Action: ec2:TerminateInstances
                Resource: !Sub arn:${AWS::Partition}:ec2:${AWS::Region}:${AWS::AccountId}:instance/*
                Condition:
                  StringEquals:
                    aws:ResourceTag/spotline:worker-of: !Ref AWS::StackName
              - Effect: Allow
                Action: ssm:GetParameter
                Resource: !Sub arn:${AWS::Partition}:ssm:${AWS::Region}:${AWS::AccountId}:parameter${Options}
              - Effect: Allow
                Action: iam:PassRole
                Resource: !GetAtt WorkerRole.Arn
              - Effect: Allow
                Action: iam:CreateServiceLinkedRole
                Resource: "*"
                Condition:
                  StringEquals:
                    iam:AWSServiceName: [ec2fleet.amazonaws.com, spot.amazonaws.com]
  InputPolicy:
    Type: AWS::IAM::Policy
    Condition: HasInputBucket
    Properties:
      PolicyName: read-input
      Roles: [!Ref WorkerRole, !Ref CoordinatorRole, !Ref ClientRole]
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - Effect: Allow
            Action: ["s3:GetObject", "s3:ListBucket"]
            Resource:
              - !Sub arn:${AWS::Partition}:s3:::${InputBucket}
              - !Sub arn:${AWS::Partition}:s3:::${InputBucket}/*
  WorkerProfile:
    Type: AWS::IAM::InstanceProfile
    Properties:
      Roles: [!Ref WorkerRole]
  CoordinatorProfile:
    Type: AWS::IAM::InstanceProfile
    Properties:
      Roles: [!Ref CoordinatorRole]
  ClientProfile:
    Type: AWS::IAM::InstanceProfile
    Properties:
      Roles: [!Ref ClientRole]

  WorkerTemplate:
    Type: AWS::EC2::LaunchTemplate
    Properties:
      LaunchTemplateData:
        ImageId: !Ref ImageId
        IamInstanceProfile:
          Arn: !GetAtt WorkerProfile.Arn
        SecurityGroupIds: [!Ref SecurityGroup]
        InstanceInitiatedShutdownBehavior: terminate
        MetadataOptions: {HttpTokens: required}
        BlockDeviceMappings:
          - DeviceName: /dev/xvda
            Ebs:
              VolumeType: gp3
              VolumeSize: !Ref WorkerDiskGib
              Throughput: 500
              Encrypted: true
              DeleteOnTermination: true
        UserData:
          Fn::Base64: !Sub |
            #!/bin/bash
            set -euo pipefail
            trap poweroff ERR
            export AWS_REGION=${AWS::Region}
            if ${InputRequesterPays}; then export SPOTLINE_S3_REQUESTER_PAYS=${InputBucket}; fi
            mkdir /opt/spotline
            aws s3 cp s3://${ReleaseBucket}/spotline.tar.gz - | tar -xz -C /opt/spotline --strip-components 1
            /opt/spotline/deploy/aws/install.sh worker ${ReleaseBucket}
  # The coordinators poll it with update-options.sh, so a stack update needs no new machines.
  Options:
    Type: AWS::SSM::Parameter
    Properties:
      Name: !Sub /spotline/${AWS::StackName}/options
      Type: String
      Value: !Sub |
        ${MaxSpotWorkers} ${MaxOnDemandWorkers}
        --store s3://${DataBucket}/spotline
        --cluster-name ${AWS::StackName} --launch-template ${WorkerTemplate} --subnet ${WorkerSubnet} --instance-types ${SpotTypes} --on-demand-type ${OnDemandType} --on-demand-price ${OnDemandPrice}
  CoordinatorTemplate:
    Type: AWS::EC2::LaunchTemplate
    # A machine needs these routes at its first boot.
    DependsOn: [InternetRoute, CoordinatorRoutes, WorkerRoutes, S3Endpoint]
    Properties:
      LaunchTemplateData:
        ImageId: !Ref ImageId
        InstanceType: !Ref CoordinatorType
        IamInstanceProfile:
          Arn: !GetAtt CoordinatorProfile.Arn
        MetadataOptions: {HttpTokens: required}
        BlockDeviceMappings:
          - DeviceName: /dev/xvda
            Ebs: {VolumeType: gp3, VolumeSize: 50, Encrypted: true}
        UserData:
          Fn::Base64: !Sub |
            #!/bin/bash
            set -euo pipefail
            export AWS_REGION=${AWS::Region}
            if ${InputRequesterPays}; then export SPOTLINE_S3_REQUESTER_PAYS=${InputBucket}; fi
            mkdir /opt/spotline
            aws s3 cp s3://${ReleaseBucket}/spotline.tar.gz - | tar -xz -C /opt/spotline --strip-components 1
            export OPTIONS_PARAMETER=${Options}
            /opt/spotline/deploy/aws/install.sh coordinator ${ReleaseBucket}
  Coordinator1:
    Type: AWS::EC2::Instance
    Properties:
      LaunchTemplate:
        LaunchTemplateId: !Ref CoordinatorTemplate
        Version: "1"
      SubnetId: !Ref CoordinatorSubnet
      SecurityGroupIds: [!Ref CoordinatorGroup]
      PrivateIpAddress: 10.42.0.11
  Coordinator2:
    Type: AWS::EC2::Instance
    Properties:
      LaunchTemplate:
        LaunchTemplateId: !Ref CoordinatorTemplate
        Version: "1"
      SubnetId: !Ref CoordinatorSubnet
      SecurityGroupIds: [!Ref CoordinatorGroup]
      PrivateIpAddress: 10.42.0.12
  Coordinator3:
    Type: AWS::EC2::Instance
    Properties:
      LaunchTemplate:
        LaunchTemplateId: !Ref CoordinatorTemplate
        Version: "1"
      SubnetId: !Ref CoordinatorSubnet
      SecurityGroupIds: [!Ref CoordinatorGroup]
      PrivateIpAddress: 10.42.0.13
  # "spotline submit" runs a job's define method, which must not have the coordinators' role.
  ClientTemplate:
    Type: AWS::EC2::LaunchTemplate
    DependsOn: [InternetRoute, CoordinatorRoutes, S3Endpoint]
    Properties:
      LaunchTemplateData:
        ImageId: !Ref ImageId
        InstanceType: !Ref ClientType
        IamInstanceProfile:
          Arn: !GetAtt ClientProfile.Arn
        MetadataOptions: {HttpTokens: required}
        BlockDeviceMappings:
          - DeviceName: /dev/xvda
            Ebs: {VolumeType: gp3, VolumeSize: 50, Encrypted: true}
        UserData:
          Fn::Base64: !Sub |
            #!/bin/bash
            set -euo pipefail
            export AWS_REGION=${AWS::Region}
            if ${InputRequesterPays}; then export SPOTLINE_S3_REQUESTER_PAYS=${InputBucket}; fi
            mkdir /opt/spotline
            aws s3 cp s3://${ReleaseBucket}/spotline.tar.gz - | tar -xz -C /opt/spotline --strip-components 1
            /opt/spotline/deploy/aws/install.sh client ${ReleaseBucket}
  Client:
    Type: AWS::EC2::Instance
    Properties:
      LaunchTemplate:
        LaunchTemplateId: !Ref ClientTemplate
        Version: "1"
      SubnetId: !Ref CoordinatorSubnet
      SecurityGroupIds: [!Ref ClientGroup]
      PrivateIpAddress: 10.42.0.20

Outputs:
  Client:
    Description: For "aws ssm start-session --target", to submit jobs.
    Value: !Ref Client
  Coordinator:
    Description: For "aws ssm start-session --target", to read logs. Run no job code there.
    Value: !Ref Coordinator1
  DataBucket:
    Description: For inputs and outputs. Its prefix spotline/ is the cluster's store.
    Value: !Ref DataBucket
