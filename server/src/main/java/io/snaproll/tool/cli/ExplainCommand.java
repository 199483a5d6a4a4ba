package io.snaproll.tool.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Prints what a view stores and computes.")
@SuppressWarnings("NullAway.Init")
final class ExplainCommand extends BaseCommand {
  @Mixin private final UrlOption urlOption = new UrlOption();

  @Parameters(paramLabel = "VIEW", description = "The view's name.")
  private String viewName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    urlOption.createClient().fetchPlan(viewName).forEach(getOut()::println);
    return 0;
  }
}
