package io.spotline.cli.driver;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import io.spotline.protocol.message.Machine;
import io.spotline.protocol.message.PoolOffer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.ec2.Ec2Client;
import software.amazon.awssdk.services.ec2.model.CreateFleetRequest;
import software.amazon.awssdk.services.ec2.model.CreateFleetResponse;
import software.amazon.awssdk.services.ec2.model.DefaultTargetCapacityType;
import software.amazon.awssdk.services.ec2.model.Ec2Exception;
import software.amazon.awssdk.services.ec2.model.Filter;
import software.amazon.awssdk.services.ec2.model.FleetLaunchTemplateConfigRequest;
import software.amazon.awssdk.services.ec2.model.FleetLaunchTemplateOverridesRequest;
import software.amazon.awssdk.services.ec2.model.FleetType;
import software.amazon.awssdk.services.ec2.model.Instance;
import software.amazon.awssdk.services.ec2.model.InstanceStateName;
import software.amazon.awssdk.services.ec2.model.InstanceTypeInfo;
import software.amazon.awssdk.services.ec2.model.ResourceType;
import software.amazon.awssdk.services.ec2.model.SpotPrice;
import software.amazon.awssdk.services.ec2.model.Tag;
import software.amazon.awssdk.services.ec2.model.TagSpecification;

/**
 * Machines on EC2, in one subnet and so in one zone. Each spot instance type is a pool, and each
 * order is one EC2 Fleet of the type {@code instant}, whose client token follows from the order's
 * id.
 */
public final class Ec2Provider implements MachineProvider, AutoCloseable {
    public static final String CLUSTER_TAG = "spotline:worker-of";
    private static final String POOL_TAG = "spotline:pool";
    private static final String ORDER_TAG = "spotline:order";
    private static final String ON_DEMAND_POOL = "on-demand";
    private static final int MAX_PAGE_SIZE = 1000;
    private static final Duration PRICE_LIFETIME = Duration.ofMinutes(1);
    private static final Duration MAX_LISTING_DELAY = Duration.ofMinutes(5);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    private static final Pattern LAUNCH_ERROR =
            Pattern.compile(
                    "Client\\.(VolumeLimitExceeded|InternalError|InvalidSnapshot|InvalidKMSKey)"
                            + "|Server\\.(InsufficientInstanceCapacity|InternalError)");
    private static final Logger LOGGER = LoggerFactory.getLogger(Ec2Provider.class);

    private record Launch(String orderId, Instant time) {}

    private final Ec2Client client;
    private final Ec2Settings settings;
    private final String zone;
    private final Map<String, Double> dollarsPerHourByType = new TreeMap<>();

    /** The order of each listed machine that is not terminated. */
    private final Map<String, String> orderIdsByMachineId = new HashMap<>();

    private final Map<String, Launch> unlistedLaunchesByMachineId = new HashMap<>();
    private Instant priceExpiry = Instant.MIN;

    /** Closes {@code client} in {@link #close}. Refuses instance types that are not equivalent. */
    public Ec2Provider(Ec2Client client, Ec2Settings settings) throws IOException {
        this.client = client;
        this.settings = settings;
        zone =
                callEc2(
                                () ->
                                        client.describeSubnets(
                                                request -> request.subnetIds(settings.subnetId())))
                        .subnets()
                        .getFirst()
                        .availabilityZone();
        checkCoreCounts();
        updatePrices();
        for (String type : settings.spotTypes()) {
            if (!dollarsPerHourByType.containsKey(type)) {
                throw new IllegalArgumentException(
                        "--instance-types has %s, which has no spot price in %s"
                                .formatted(type, zone));
            }
        }
    }

    /** Uses the standard AWS configuration for the region, the credentials and the endpoint. */
    public static Ec2Provider createDefault(Ec2Settings settings) throws IOException {
        return new Ec2Provider(
                callEc2(
                        () ->
                                Ec2Client.builder()
                                        .overrideConfiguration(
                                                override -> override.apiCallTimeout(CALL_TIMEOUT))
                                        .build()),
                settings);
    }

    /** The controller counts workers, and compares their prices. */
    private void checkCoreCounts() throws IOException {
        Set<String> types = new TreeSet<>(settings.spotTypes());
        if (!settings.onDemandType().isEmpty()) {
            types.add(settings.onDemandType());
        }
        Map<String, Integer> coreCountsByType = new TreeMap<>();
        for (InstanceTypeInfo type :
                callEc2(
                        () ->
                                client
                                        .describeInstanceTypesPaginator(
                                                request -> request.instanceTypesWithStrings(types))
                                        .instanceTypes()
                                        .stream()
                                        .toList())) {
            coreCountsByType.put(type.instanceTypeAsString(), type.vCpuInfo().defaultVCpus());
        }
        if (Set.copyOf(coreCountsByType.values()).size() > 1) {
            throw new IllegalArgumentException(
                    "all instance types must have the same number of vCPUs, but they have "
                            + coreCountsByType);
        }
    }

    private void updatePrices() throws IOException {
        Instant now = Instant.now();
        // The reply includes the last change before the start time.
        List<SpotPrice> prices =
                callEc2(
                        () ->
                                client
                                        .describeSpotPriceHistoryPaginator(
                                                request ->
                                                        request.availabilityZone(zone)
                                                                .instanceTypesWithStrings(
                                                                        settings.spotTypes())
                                                                .productDescriptions("Linux/UNIX")
                                                                .startTime(now))
                                        .spotPriceHistory()
                                        .stream()
                                        .sorted(Comparator.comparing(SpotPrice::timestamp))
                                        .toList());
        for (SpotPrice price : prices) {
            dollarsPerHourByType.put(
                    price.instanceTypeAsString(), Double.valueOf(price.spotPrice()));
        }
        priceExpiry = now.plus(PRICE_LIFETIME);
    }

    @Override
    public List<PoolOffer> listPools() {
        if (Instant.now().isAfter(priceExpiry)) {
            try {
                updatePrices();
            } catch (IOException e) {
                LOGGER.warn("Keeping the previous spot prices after: {}", e.getMessage());
                priceExpiry = Instant.now().plus(PRICE_LIFETIME);
            }
        }
        List<PoolOffer> offers = new ArrayList<>();
        dollarsPerHourByType.forEach((type, dollars) -> offers.add(createOffer(type, dollars)));
        if (!settings.onDemandType().isEmpty()) {
            offers.add(createOffer(ON_DEMAND_POOL, settings.onDemandDollarsPerHour()));
        }
        return offers;
    }

    private PoolOffer createOffer(String pool, double dollarsPerHour) {
        return PoolOffer.newBuilder()
                .setPool(pool)
                .setOnDemand(pool.equals(ON_DEMAND_POOL))
                .setPrice(dollarsPerHour / settings.onDemandDollarsPerHour())
                .setOnDemandDollarsPerHour(settings.onDemandDollarsPerHour())
                .build();
    }

    @Override
    public List<Machine> listMachines() throws IOException {
        Filter filter =
                Filter.builder().name("tag:" + CLUSTER_TAG).values(settings.clusterName()).build();
        List<Instance> instances =
                callEc2(
                        () ->
                                client
                                        .describeInstancesPaginator(
                                                request ->
                                                        request.filters(filter)
                                                                .maxResults(MAX_PAGE_SIZE))
                                        .reservations()
                                        .stream()
                                        .flatMap(reservation -> reservation.instances().stream())
                                        .toList());
        orderIdsByMachineId.clear();
        List<Machine> machines = new ArrayList<>();
        for (Instance instance : instances) {
            boolean isTerminated =
                    instance.state().name() == InstanceStateName.SHUTTING_DOWN
                            || instance.state().name() == InstanceStateName.TERMINATED;
            machines.add(
                    Machine.newBuilder()
                            .setMachineId(instance.instanceId())
                            .setPool(findTag(instance, POOL_TAG))
                            .setTerminated(isTerminated)
                            .setLaunchError(isTerminated ? findLaunchError(instance) : "")
                            .build());
            unlistedLaunchesByMachineId.remove(instance.instanceId());
            if (!isTerminated) {
                orderIdsByMachineId.put(instance.instanceId(), findTag(instance, ORDER_TAG));
            }
        }
        unlistedLaunchesByMachineId
                .values()
                .removeIf(launch -> launch.time().plus(MAX_LISTING_DELAY).isBefore(Instant.now()));
        return machines;
    }

    @Override
    public int getMaxMachineCount() {
        return settings.maxMachineCount();
    }

    /** EC2 accepts some launches that it cannot perform, and terminates their machines. */
    private static String findLaunchError(Instance instance) {
        String reason = instance.stateReason() == null ? null : instance.stateReason().message();
        return reason != null && LAUNCH_ERROR.matcher(reason).lookingAt() ? reason : "";
    }

    private static String findTag(Instance instance, String key) {
        return instance.tags().stream()
                .filter(tag -> tag.key().equals(key))
                .map(Tag::value)
                .findAny()
                .orElse("");
    }

    @Override
    public LaunchResult launchMachines(LaunchOrder order) throws IOException {
        LaunchResult.Builder result = LaunchResult.newBuilder().setOrderId(order.getOrderId());
        if (listPools().stream().noneMatch(offer -> offer.getPool().equals(order.getPool()))) {
            return result.setError("this driver has no pool " + order.getPool()).build();
        }
        // The machines of a repeated order do not count against it.
        long otherCount =
                Stream.concat(
                                orderIdsByMachineId.values().stream(),
                                unlistedLaunchesByMachineId.values().stream().map(Launch::orderId))
                        .filter(orderId -> !orderId.equals(order.getOrderId()))
                        .count();
        // EC2 refuses a repeated client token with another count, so an order is never reduced.
        if (otherCount + order.getMachineCount() > settings.maxMachineCount()) {
            return result.setError("--max-machines=" + settings.maxMachineCount() + " is reached")
                    .build();
        }
        CreateFleetResponse response;
        try {
            response = client.createFleet(createRequest(order));
        } catch (SdkException e) {
            if (e instanceof Ec2Exception error
                    && error.statusCode() / 100 == 4
                    && !error.isThrottlingException()) {
                return result.setError(
                                error.awsErrorDetails().errorCode()
                                        + ": "
                                        + error.awsErrorDetails().errorMessage())
                        .build();
            }
            throw new IOException(
                    "the outcome of order " + order.getOrderId() + " is unknown: " + e.getMessage(),
                    e);
        }
        response.instances().forEach(instances -> result.addAllMachineIds(instances.instanceIds()));
        for (String machineId : result.getMachineIdsList()) {
            if (!orderIdsByMachineId.containsKey(machineId)) {
                unlistedLaunchesByMachineId.put(
                        machineId, new Launch(order.getOrderId(), Instant.now()));
            }
        }
        response.errors().stream()
                .findFirst()
                .ifPresent(
                        error -> result.setError(error.errorCode() + ": " + error.errorMessage()));
        return result.build();
    }

    private CreateFleetRequest createRequest(LaunchOrder order) {
        boolean isOnDemand = order.getPool().equals(ON_DEMAND_POOL);
        return CreateFleetRequest.builder()
                .type(FleetType.INSTANT)
                // A token has at most 64 characters.
                .clientToken(
                        Hashing.sha256()
                                .hashString(
                                        settings.clusterName() + "/" + order.getOrderId(),
                                        StandardCharsets.UTF_8)
                                .toString())
                .launchTemplateConfigs(
                        FleetLaunchTemplateConfigRequest.builder()
                                .launchTemplateSpecification(
                                        template ->
                                                template.launchTemplateId(
                                                                settings.launchTemplateId())
                                                        .version("$Latest"))
                                .overrides(
                                        FleetLaunchTemplateOverridesRequest.builder()
                                                .instanceType(
                                                        isOnDemand
                                                                ? settings.onDemandType()
                                                                : order.getPool())
                                                .subnetId(settings.subnetId())
                                                .build())
                                .build())
                .targetCapacitySpecification(
                        capacity ->
                                capacity.totalTargetCapacity(order.getMachineCount())
                                        .defaultTargetCapacityType(
                                                isOnDemand
                                                        ? DefaultTargetCapacityType.ON_DEMAND
                                                        : DefaultTargetCapacityType.SPOT))
                .tagSpecifications(
                        TagSpecification.builder()
                                .resourceType(ResourceType.INSTANCE)
                                .tags(
                                        createTag(CLUSTER_TAG, settings.clusterName()),
                                        createTag(POOL_TAG, order.getPool()),
                                        createTag(ORDER_TAG, order.getOrderId()))
                                .build())
                .build();
    }

    private static Tag createTag(String key, String value) {
        return Tag.builder().key(key).value(value).build();
    }

    @Override
    public void terminateMachines(List<String> machineIds) throws IOException {
        List<String> ownIds = machineIds.stream().filter(orderIdsByMachineId::containsKey).toList();
        for (List<String> page : Lists.partition(ownIds, MAX_PAGE_SIZE)) {
            terminatePage(page);
        }
    }

    /** One protected instance makes EC2 refuse a whole request, so a refused page is bisected. */
    private void terminatePage(List<String> machineIds) throws IOException {
        try {
            callEc2(() -> client.terminateInstances(request -> request.instanceIds(machineIds)));
        } catch (IOException e) {
            if (!(e.getCause() instanceof Ec2Exception error
                    && "OperationNotPermitted".equals(error.awsErrorDetails().errorCode()))) {
                throw e;
            }
            if (machineIds.size() == 1) {
                LOGGER.warn("Cannot terminate {}: {}", machineIds.getFirst(), e.getMessage());
                return;
            }
            int middleIndex = machineIds.size() / 2;
            terminatePage(machineIds.subList(0, middleIndex));
            terminatePage(machineIds.subList(middleIndex, machineIds.size()));
        }
    }

    private static <T> T callEc2(Supplier<T> call) throws IOException {
        try {
            return call.get();
        } catch (SdkException e) {
            throw new IOException("EC2: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
