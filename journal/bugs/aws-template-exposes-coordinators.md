# aws-template-exposes-coordinators

- **Found by:** a reviewer (a model) who compared the code with the AWS documentation.
- **Symptom:** The documented `submit` ran job code as root with the coordinators' role, which could launch machines and read every SSM parameter. Workers reached Raft. A stack update did not change the machine limits.
- **Cause:** There was no client machine and only one security group. The options were in the user data of a pinned launch template version.
- **Fix:** A client machine with the workers' permissions runs `submit` as an unprivileged user. Session Manager gets only its own actions. Three security groups separate the ports. The options are in an SSM parameter that the coordinators poll; a new launch template version would replace all three at once. The coordinators' role can still launch any type in the workers' subnet.
- **Cost:** One more on-demand machine. An existing stack must be created again.
- **Test:** `AwsDeploymentTest`. Nothing has run on AWS.
