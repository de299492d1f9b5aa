import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;

/** Prints the nodes of the cluster whose client.json is the first argument. */
void main(String[] arguments) throws IOException {
  ClientConfig config = ClientConfig.load(Path.of(arguments[0]));
  try (FreezeframeClient client = FreezeframeClient.connect(config, Duration.ofSeconds(30))) {
    client.listNodes().nodes().forEach(node -> IO.println(node.id() + " " + node.state()));
  }
}
